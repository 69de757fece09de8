# Events in a database that is not UTF-8 were never checked

**Found by.** A tester of the connectors (connectors-7).

**How it showed.** In a LATIN1 database, an event with the key `Zürich-1` was never checked, and one with `Zürich` in an attribute was set aside.

**Cause.** The relay did not set `client_encoding`.

**Fix.** It already did. That left two holes. A row that the first schema had taken and that is not UTF-8 failed the relay's every query, so
the migration escapes its bytes, and it marks its monitor. A client library on a LATIN1 connection stored its UTF-8 as other characters, under a key that no
flow knows, so its calls now fail for such text and name the setting.

**Cost.** A service on such a connection, whose bytes used to pass through unchanged, must set `client_encoding=UTF8`.

**Test.** `TestTheRelayReadsADatabaseInAnotherEncoding` came with the first fix. Without the new ones, `TestEarlierRowsThatAreNotUTF8MarkTheirMonitors` got no
event in a minute, and `TestALibraryOnAConnectionInAnotherEncodingIsRefused` got no error.

**Rerun.** The script held: all three events were checked.
