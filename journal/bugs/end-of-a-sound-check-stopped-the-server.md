# The End of a sound check stopped the server

**Found by.** A test of the core's record.

**How it showed.** An encoder sent 3 s of audio and no picture. End got no answer, and `broadcast` exited 1.

**Cause.** A lone server carries out an End by closing its input's pipe. An input that ends without a keyframe is an error, which is right for stdin and files.

**Fix.** After an End, that is a warning. The event has no recording.

**Test.** `product.input_trouble`.

**Cost.** None.
