#pragma once

#include <functional>
#include <set>
#include <stop_token>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/scope.h"

// Input that a server has read, and has not stored as its own segments, is *kept* in a folder inside the
// archive's. Partners copy each other's files as they are.
//
// Its files are chunks (archive_chunk.h) whose records are cuts. Their numbers only count one process's cuts,
// and all its files have the same salt. A lone origin sets `previous` to the last segment that it had stored
// when it read the cut, or to 1. With partners that proves nothing about the cut's place, and is 0.
//
// Beside each file, one with the extension .held says which cuts have been synced to it. That is written
// after them and removed before them, so whatever it names and the file lacks has been lost. In case it is
// lost too, as with the whole folder, the archive's own folder has a twin of it with the extension .owed.
// The twin is ahead while a partner has more of the file. Neither is synced, so after a power cut a file may
// hold more than they say. An empty .sealed file says that its writer wrote no more.
namespace mixcast {

inline Path kept_in(const Path& data) { return data / "input"; }

inline Path needless_in(const Path& data) { return kept_in(data) / "needless"; }

// 0 if it is not there.
[[nodiscard]] std::size_t size_of(const Path& file);
// The files of each process, in their order.
[[nodiscard]] std::vector<std::vector<Path>> by_writer(const std::set<Path>& files);
// After a damaged mark, format 4 could number its files out of range. Only an export reads those.
[[nodiscard]] bool is_numbered_well(const Path& file);
// The number of the last cut in the file that begins highest, or 0.
[[nodiscard]] SegmentId highest_kept(const Path& data);
// Oldest first for each process. Nothing if there is no such folder.
Result<std::vector<Path>> list_kept(const Path& data);

// `continues`: the file goes on from the one visited before it.
using KeptVisitor = std::function<void(const Path& file, std::span<const Segment> cuts, bool continues)>;

// The first and the last cut of a file.
struct Held {
  struct Edge {
    SegmentId id = 0;
    SegmentId previous = 0;
    EventTime born;

    static Edge of(const Segment& cut) { return {cut.id, cut.previous, cut.born}; }
  };

  Edge first{.born = EventTime::min()};
  Edge last{.born = EventTime::max()};
};

// Where the disk refuses it, a later loss only goes unnoticed.
void note_held(const Path& file, const Held& held);
void note_owed(const Path& file, const Held& held);
void seal_kept(const Path& file);
[[nodiscard]] bool is_sealed(const Path& file);

// They are durable when it returns true. It sets errno.
[[nodiscard]] bool write_kept(const Path& file, std::size_t offset, std::span<const Segment> cuts,
                              Disk& disk);

// What a keeper has just written. One without cuts has sealed the file.
struct KeptCommit {
  Path file;
  std::size_t offset = 0;
  std::vector<Segment> cuts;
  Held held;
  bool closes_file = false;
};

// Once it has been published. Its name is listed, so that a mark which a backup still has tells of no loss.
void remove_kept(const Path& file);
[[nodiscard]] std::set<Path> list_needless(const Path& data);
// On request: all that was read before that segment, with its marks. A pair's leave an empty .pruned file, so
// that no partner sends them back.
void prune_kept_before(const Path& data, const Held::Edge& bound, bool frees_room = false);
[[nodiscard]] bool was_pruned(const Path& file);
[[nodiscard]] bool was_removed(const Path& file);
// To make room. Its .held file stays to show the hole, or that of an `earlier` one is made to cover it too.
// A pair's leaves a .pruned file.
void give_up_kept(const Path& file, const Path& earlier);
// Likewise the oldest files, until so many bytes are free. They return how many are.
std::uint64_t give_up_oldest_kept(const Path& data, std::uint64_t bytes);
std::uint64_t give_up_kept_before(const Path& data, const ChunkFile& chunk, std::uint64_t bytes);

Path held_beside(Path file);
// What the file should hold, by the mark or its twin.
[[nodiscard]] std::optional<Held> read_held(const Path& file);
// What has been synced to it, by its mark or else its records.
[[nodiscard]] std::optional<Held> cuts_in(const Path& file);
// The number of the last of those that is there. A copy of a running server's folder may have got a file
// before its mark.
[[nodiscard]] std::optional<SegmentId> last_cut_in(const Path& file);
// At a start, before anything reads or writes kept input: makes the marks say all that their files hold.
void raise_marks(const Path& data, Disk& disk);
// The files that are there, and those that should be.
Result<std::set<Path>> list_owed(const Path& data);

// Of the first and the last cut of each file.
Result<std::set<EventTime>> births_of_kept(const Path& data);

// A file that is gone, or of which a part cannot be read.
struct KeptLoss {
  Path file;
  Held held;  // As far as that is known.
  std::string words;
};

// Input that had reached the server, but never its keeper, is marked like a file that is gone. Its place is
// just behind the cut that was born at `after`. `previous` is as in a cut.
[[nodiscard]] KeptLoss unread_input(const Path& data, EventTime after, SegmentId previous);
[[nodiscard]] bool is_unread_input(const Path& file);
void note_unread(const KeptLoss& loss);

// Visits all that can be read, also while an origin writes and removes files.
Result<std::vector<KeptLoss>> read_kept(const Path& data, const KeptVisitor& visit, const Scope& scope = {},
                                        const std::stop_token& stop = {});

}  // namespace mixcast
