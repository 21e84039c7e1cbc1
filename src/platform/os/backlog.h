#pragma once

#include <cstddef>
#include <optional>

// What waits behind a pipe cannot be seen from its other end: the pipe is also empty whenever its reader is
// the quicker. So the writer says so, with a lock on the pipe, which goes when the writer dies.
namespace mixcast {

// With half of the smallest pipe unread, more may be waiting behind it, announced or not.
inline constexpr std::size_t kBacklogBytes = 32 << 10;
// The most that waits in a writer besides mixcast-ingest's spool, and in the kernel's buffers.
inline constexpr std::size_t kMostBacklogBytes = 320 << 20;
// The room of that spool: an eighth of the memory that this process may use. After a crash so much of its
// log is read into memory at once.
[[nodiscard]] std::size_t spool_room();

// Set it before a write that more will follow, and clear it after the last.
void announce_backlog(int writing, bool waits);
// Ask this before looking into the pipe.
[[nodiscard]] bool backlog_is_announced(int reading);
// A writer that hangs, or gets no CPU, announces nothing. So it makes itself known once, and a thread of its
// own then waits for the reader's roll call, which can come only once.
void announce_writer(int writing);
// Before the writer starts.
void put_off_roll_call(int reading);
void call_roll(int reading);
// Whether there is a writer that has yet to answer that call.
[[nodiscard]] bool writer_is_silent(int reading);
// Whether it is silent, or has a thread that is not asleep, or unread input. Ask this before the other two.
[[nodiscard]] bool writer_has_work(int reading);
// Whether bytes wait in its UDP sockets, or in the connections that it has accepted.
[[nodiscard]] bool writer_has_unread_input(int reading);
// For a writer that knows that what it writes was held up for long on its way there.
void announce_lateness(int writing, bool late);
[[nodiscard]] bool lateness_is_announced(int reading);
// For a writer that can tell whether a queue on its line holds up what it writes. Without a value it cannot.
void announce_clear_line(int writing, std::optional<bool> clear);
[[nodiscard]] std::optional<bool> clear_line_is_announced(int reading);
// For a writer that delays its input by choice, and stops doing so once the reader announces a hurry.
void announce_delay(int writing, bool holds_input);
[[nodiscard]] bool delay_is_announced(int reading);
// It is about to stop, and may not store what it reads from then on.
void announce_hurry(int reading);
[[nodiscard]] bool hurry_is_announced(int writing);
// The reader will soon close the input, which is to go on as usual until then.
void announce_end(int reading);
[[nodiscard]] bool end_is_announced(int writing);
// The reader has yet to store input that it has read, and that may take long.
void announce_doubt(int reading, bool holds_input);
[[nodiscard]] bool doubt_is_announced(int writing);
// The reader stands by, and a partner publishes.
void announce_standby(int reading, bool stands_by);
[[nodiscard]] bool standby_is_announced(int writing);
// In a pipe or a stream's socket.
[[nodiscard]] std::size_t unread_bytes(int fd);

}  // namespace mixcast
