import rove


def test_a_record_has_the_same_token_as_in_go():
    text = "r2.AgFAP2thZmthOm9yZGVycy8zLzE3MDAwMDAwMDAwMDA_NDIC6FgezQ"
    assert rove.kafka_record("orders", 3, 42, 1_700_000_000_000) == text
