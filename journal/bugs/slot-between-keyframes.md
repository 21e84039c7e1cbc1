# Rewind tears a picture where a ladder reconnects

**How it showed.** Once, after an RTMP ladder had reconnected with a backlog, the top rung lacked part of a picture and the lower rungs had two pictures twice. The export was whole.

**Cause.** The top rung's keyframe and two and a half more pictures came before the lower rungs' keyframes. The cutter took only keyframes that follow each other for one place to start, so it marked two segments as keyframes.
Both usually have one birth. A backlog is dated by its timestamps, so a slot of rewind could end between them. The first slice then had half a picture, and the top rung stood in there for the others.
The original record was not kept. `Past.NoPictureIsTornOrRepeated…` builds that order.

**Fix.** A lower rung's keyframe begins no keyframe segment if the last one had the same timestamp.

| Other option | Why not |
| --- | --- |
| Rewind moves a keyframe into the slot of one just before it | It would mend old archives too, but it changes slices that are final, and every stream with short keyframe intervals. |
