# `starts` exempted the keys of every entity

**Found by.** A later tester of the clients and connectors.

**How it showed.** After a break, an order's `placed` made its old customer sure too, and 20 of 20 were misjudged.

**Cause.** Only the type was compared.

**Fix.** `starts` can name entities. In a plain list, a type counts only if just one entity may have it, and the connector says so otherwise.

**Cost.** Such a file exempts no key until it names the entity.

**Test.** `TestATypeStartsOnlyTheKeysOfItsOwnEntity`.
