# Spans vanished from exports, or lost their values

**Found by.** A tester of the connectors, and one who followed public reports about other products.

**How it showed.** One byte that was not UTF-8 hid a span in JSON, and lost the whole export in protobuf. An export with `resource_spans` got 200 and gave nothing. A null beside a value erased it. A time such as `1.7e18` lost the export.

**Cause.** An export was read all or nothing, by two decoders that were strict about different things. Whatever the one for JSON did not know counted as an empty export.

**Fix.** Each span is read by itself, and is mapped or kept as a reject. Both encodings escape bad bytes in the same way, in which different texts stay different. Names may have underscores, null is no field, and a body in which nothing is found is refused. `rove replay` shares the decoder. It still refuses a file with an unreadable span, or with bad bytes unless `--encoding utf-8` rules out another encoding.

**Cost.** JSON is scanned twice more. A body in protobuf is read again only after a failure.

**Other ways.** `ToValidUTF8` mends the first case, but would make one key of Müller and Möller in Latin-1. The Collector's own decoders were not tried: they read an export whole, and `replay` needs other spellings of ids.

**Test.** `TestEverySpellingOfAnExportGivesTheSameAttributes` and `TestEachSpanIsMappedOrRejectedAndCostsNoOther` (internal/tools/connect/otlp), and `TestAFileOfOTLPIsReadAsAnExportIs` (internal/tools/replay).
