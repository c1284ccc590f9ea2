# 3801 A restore by pattern is a client

Subject: backups. State: current.

The command reads the matching keys from the backup, and replaces them in one transaction for each slot.

**Problem.** To undo what a bug or a thief did to one player, an operator had to set every player back.

| option | why not |
|---|---|
| A job in the map that rebuilds each lane from its present keys and the backup's matches | It closes the lanes of all other players, rewrites their keys, and shuts out their tickets. |
| The import's `APPLY` | It needs an import in the map, which closes the cluster. |
| **The command reads the backup, and sends one transaction for each slot** | Chosen. No node does anything new. |

The command reads with the reader that `export` uses, and logs in as the import's user, which has gained the six
commands that this takes. Whoever has the cluster's secret could already replace every key by a restore. All matches
are read before anything is written, so a damaged backup changes nothing. That bounds them to 1 GiB.

A matching key that the backup lacks is deleted, or the player would keep both the gold and the sword. The same can
happen by a race: a purchase makes a key after the search, and before the transaction. So for a pattern of one slot the
command watches every matching key, searches again, and starts over if a watch breaks. For a pattern of all slots that
would take a search of a whole lane for each slot, some hundreds of times the data. Such a pattern is searched once.

A try whose reply is lost is repeated with no ticket. The last try decides, and is a restore at a later instant.
