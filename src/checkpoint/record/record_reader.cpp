#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/files/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

class RecordReader::Impl {
 public:
  Impl(Disk& disk, const Path& folder)
      : disk_(disk),
        folder_(record_in(folder)),
        names_(list_record(disk, folder)),
        run_(require_one_record(disk, folder, names_)) {
    despite_compaction([&] {
      const std::vector<SegmentId> segments = parse_all<SegmentId>(names_);
      const bool has_checkpoints = !parse_all<CheckpointId>(disk.list(checkpoints_in(folder))).empty();
      const std::optional<Mark> mark = read_list();
      if (!mark && segments.empty() && !has_checkpoints) return;
      if (!mark) throw Damage(folder_, "the file that says how far it is saved is missing");
      const std::vector<SegmentPiece> pieces = list_.cover(segments, {0, mark->reached()});
      const Step covered = pieces.empty() ? 0 : pieces.back().range.last;
      if (covered < mark->held) throw_gap(covered);
      last_step_ = covered;
    });
  }

  Step last_step() const { return last_step_; }
  void skip_to(Step step) {
    for (ReadPosition& position : positions_)
      position.given = std::max(position.given, std::max<Step>(step, 1) - 1);
  }

  template <class Entry>
  std::span<const Entry> next() {
    ReadPosition& position = positions_[is_sample<Entry>];
    std::span<const Entry> entries;
    while (entries.empty() && position.given < last_step_) {
      despite_compaction([&] {
        std::optional<SegmentReader> segment = std::exchange(position.segment, {});  // dropped if it fails
        if (!segment || position.given >= position.piece_end) {
          segment = open_piece(position);
          may_repeat_samples_ |= is_sample<Entry>;
        }
        entries = segment->next<Entry>({position.given, position.piece_end});
        position.segment = std::move(segment);
      });
      position.given = entries.empty() ? position.piece_end : pass(entries);
    }
    return entries;
  }

 private:
  /// How far the spikes, or the samples, have been read.
  struct ReadPosition {
    Step given = 0;  ///< All up to here were given or skipped.
    std::optional<SegmentReader> segment;
    Step piece_end = 0;
  };

  /// Each returns the last step that is surely given in full.
  static Step pass(std::span<const Spike> spikes) { return spikes.back().step; }

  /// After a compaction, a step's samples come again from their start. It drops those that were given.
  Step pass(std::span<const Sample>& samples) {
    const Sample last = samples.back();
    if (may_repeat_samples_)
      samples = {std::upper_bound(samples.begin(), samples.end(), last_sample_), samples.end()};
    may_repeat_samples_ = samples.empty();
    last_sample_ = std::max(last_sample_, last);
    return last.step - 1;
  }

  /// Takes the list from the mark among the names, if there is one.
  std::optional<Mark> read_list() {
    const std::optional<MarkFile> file = furthest_mark_file(disk_, folder_.parent_path(), names_);
    if (!file) return std::nullopt;
    if (file->format == 0 && has_vanished(disk_, file->path)) throw Damage(file->path, "it is missing");
    if (!file->failure.empty()) throw Damage(file->path, BrokenFile(file->failure));
    list_ = file->content.lists.front();
    return file->mark;
  }

  /// A running simulation replaces files by larger ones. So a failure is damage only if nothing has changed.
  template <class Read>
  void despite_compaction(const Read& read) {
    constexpr int max_attempts = 100;
    for (int attempt = 1;; ++attempt) {
      try {
        if (attempt > 1) read_list();
        return read();
      } catch (const Damage& damage) {
        std::vector<std::string> names = list_record(disk_, folder_.parent_path());
        if (last_step_ > 0) drop_other_written_record(names);
        if (names == names_ || attempt == max_attempts) {
          damage.throw_if_unread();
          throw;
        }
        names_ = std::move(names);
      }
    }
  }

  /// A RecordWriter's segments may have no digest to tell another record by, but it never replaces one.
  void drop_other_written_record(std::vector<std::string>& names) const {
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<SegmentId> id = SegmentId::parse(name);
      return id && id->epoch == 0 && std::ranges::count(names_, name) == 0;
    });
  }

  SegmentReader open_piece(ReadPosition& position) {
    const std::vector<SegmentId> segments = parse_all<SegmentId>(names_);
    const std::vector<SegmentPiece> pieces = list_.cover(segments, {position.given, last_step_});
    if (pieces.empty()) throw_gap(position.given);
    position.piece_end = pieces.front().range.last;
    SegmentReader segment(disk_, folder_, segments[pieces.front().segment]);
    if (!run_) run_ = segment.run();
    if (!is_same_run(segment.run(), *run_))
      throw FormatError(
          fmt::format("{} has become another run's record while it was read", folder_.string()));
    return segment;
  }

  [[noreturn]] void throw_gap(Step after) const {
    throw Damage(folder_, fmt::format("the spikes after step {} are missing", after));
  }

  Disk& disk_;
  Path folder_;
  std::vector<std::string> names_;
  std::optional<StoredRun> run_;
  SegmentList list_;
  Step last_step_ = 0;
  std::array<ReadPosition, 2> positions_;
  Sample last_sample_;
  bool may_repeat_samples_ = false;
};

RecordReader::RecordReader(Disk& disk, const Path& folder) : impl_(std::make_unique<Impl>(disk, folder)) {}
RecordReader::~RecordReader() = default;
Step RecordReader::last_step() const { return impl_->last_step(); }
void RecordReader::skip_to(Step step) { impl_->skip_to(step); }
std::span<const Spike> RecordReader::next() { return impl_->next<Spike>(); }
std::span<const Sample> RecordReader::next_samples() { return impl_->next<Sample>(); }

Step verify_record(Disk& disk, const Path& folder) {
  RecordReader reader(disk, folder);
  while (!reader.next().empty() || !reader.next_samples().empty()) continue;
  return reader.last_step();
}

}  // namespace spikemux
