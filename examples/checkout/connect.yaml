- kafka: {brokers: "127.0.0.1:9092", topic: orders, order: tokens}
  events:
    - entity: order
      key: key
      type: '"submitted"'
      attrs: {cents: value.cents}
