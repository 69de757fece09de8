# Unknown values in rows

PostgreSQL's log leaves out an unchanged value that is stored out of line, generated columns, and most of an old row. The connector left those out of `new` and `old`, so `!has(s.hold)` passed for an order that had a hold.

| option | why it lost |
|---|---|
| Warn, and ask for `REPLICA IDENTITY FULL` | The default would still pass bad orders, and generated columns stay out even so. |
| Read the value from the table | It may have changed since, and the role may only replicate. |
| Drop each event whose attributes have such a value | With `attrs: new`, one wide column would make all of a key's rules inconclusive. |
| A new kind of value in events | It needs a format, and every tool that reads events. |
| A value on which CEL already fails | Chosen. |

Every release takes a string with half a surrogate pair as present and with no value, so nodes, archives and `rove check` need no change. A bare string would not do, since `has(s.hold.reason)` is false on a string. It is unknown on a list, so the value is `["unknown\udc00"]`.

Mappings and rules also read a row as a whole, as in `attrs: new` or `p.old != null`, so CEL sees an object whose unknown members are errors.
