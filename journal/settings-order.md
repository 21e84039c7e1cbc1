# Which of two settings is the later one

**Problem.** A pair has three copies of the API's settings: two disks and etcd. They were ordered as a whole by a count of changes, which says nothing once their histories part.
After etcd was restored, a server with three old changes overruled a partner with one new one (`old_settings_win`, 4 of 4). The stream key had a second count for just that reason.

| Option | Result |
| --- | --- |
| Refuse changes until every partner has been heard | Not built. A pair with a dead server could never change a leaked key. |
| One timestamp for the whole | Not built. The later copy would drop the other's confirmed webhook or poster. |
| Version vectors | Not built. They show a conflict, but cannot say which change the organizer made last. |
| **A stamp for each setting** | Chosen. It is the wall clock, but always above the stamp that it replaces. |

Clocks decide only between two changes of one setting of which neither server knew the other. That takes a lost etcd, and goes wrong only if the clocks differ by more than the time between the changes.
A removal keeps its stamp. Beyond 500 removals, the oldest give way to one stamp that stands for all of them.

A request stamps its setting even if the value stays the same. Otherwise a server with an old copy would confirm a value that its partner's stamp then replaces.
It also makes every confirmed change write to etcd, so that a swap that was delayed fails.

**Changes that nobody confirmed get the lowest stamp.** A changed flag, or a line that is removed from `revoked-edges`, is stamped just above the value that it replaces. It loses to anything that its server has yet to hear of.
A first idea was to rely on that alone for flags. It would have ignored a truly new flag at a server that had been down during a change, so the pair also shares each server's last flags.

**Upgrade.** Copies without stamps take their count as the stamp of each setting, and the key takes its version. They keep their order, and lie below every time.

**Cost.** A change waits about 4 ms to see that its client is still there. A repeated request writes to etcd and the disk again.
