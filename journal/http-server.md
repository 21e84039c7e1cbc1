# The HTTP server: parts, threads and the accept queue

## Compile time

`server.cpp` took 111 s, since every coroutine was a template that was compiled for TCP and again for TLS, and the WebSocket used Asio's awaitable operators.
A virtual `Transport` now hides which it is. The nine parts take 2 to 22 s each and about 80 s in all, on a busy machine, and 29 s side by side.
Most of what is left is Asio's headers, about 5 s in each file. It costs one allocation for each read and write, which was not measured.

## Threads

| Option | Verdict |
| --- | --- |
| A server for each core, with `SO_REUSEPORT` | Not built. HLS sessions and tickets in use would have to be shared, and a second process could take the port unnoticed. |
| Handlers on one thread, sockets on others | Not built. Each request hops twice, and coroutines that wait on another thread make the shutdown delicate. |
| **One lock around the owner's code** | Chosen. Sites keep their rule that nothing runs beside them, and TLS and writing are spread. |

One thread still appends each segment to every stream's queue. Its ceiling has not been measured.

## The accept queue

The acceptor took one connection for each turn of all the busy ones. With 20 busy connections and 200 in the queue, the last visitor was served as request
4,041. Now the acceptor empties the queue, and the test holds it under 200. It counts requests and not seconds, so a slow host cannot hide the fault.
A connection that gives way is closed at once, so a batch cannot use up the file descriptors.
