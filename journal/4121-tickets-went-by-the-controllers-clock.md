# 4121 Tickets went by the controller's clock

Subject: clients. Kind: bug. State: current.

With no backup no node reported its clock, so an accepted loss shut tickets out by the controller's own.

**Found** by operator8-3: with a controller 60 s behind, 34 to 36 repeats ran again.

**Cause.** Only the backup's writer asked for the time.

**Fix.** Every node does.

**Cost.** Three small messages a second between each node and controller, as with a backup.

**Test.** `with_no_backup_a_controller_s_slow_clock_lets_no_ticket_run_again`.
