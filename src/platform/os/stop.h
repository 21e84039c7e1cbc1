#pragma once

namespace mixcast {

// Makes SIGTERM and SIGINT request a stop, and end the process 1.5 s later if something is still blocked.
// A closed pipe and a file size limit become errors instead of signals.
void handle_signals();

// From now on the first SIGTERM only sets termination_is_due(), and requests the stop so much later.
void put_off_termination(int seconds);
[[nodiscard]] bool termination_is_due();

// A line for stderr, in case the process has to be ended so. It must be a constant. Null takes it back.
void set_last_words(const char* line);

// SIGHUP requests a stop too, unless this is called.
void survive_hangups();
// Whether one has been survived since the last call.
[[nodiscard]] bool take_hangup();

// For a helper thread: signals are for the main loop.
void leave_signals_to_others();

// Asks every loop in the process to stop. Safe from any thread.
void request_stop();
[[nodiscard]] bool stop_requested();
// Readable from the request on.
[[nodiscard]] int stop_fd();

}  // namespace mixcast
