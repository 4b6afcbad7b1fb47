#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "checkpoint/mark.hpp"
#include "checkpoint/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

class RecordReader::Impl {
 public:
  Impl(Disk& disk, const Path& folder) : disk_(disk), folder_(record_in(folder)), names_(disk.list(folder_)) {
    despite_compaction([&] {
      const std::vector<SegmentId> segments = parse_all<SegmentId>(names_);
      const bool has_checkpoints = !parse_all<CheckpointId>(disk.list(checkpoints_in(folder))).empty();
      const std::optional<Mark> mark = newest_mark(disk, folder, names_);
      if (!mark && segments.empty() && !has_checkpoints) return;
      if (!mark) throw Damage(folder_, "the file that says how far it is saved is missing");
      last_step_ = covered_through(segments, {0, mark->reached()});
      if (last_step_ < mark->held) throw_gap(last_step_);
    });
  }

  Step last_step() const { return last_step_; }
  void skip_to(Step step) { given_ = std::max(given_, std::max<Step>(step, 1) - 1); }

  std::span<const Spike> next() {
    std::span<const Spike> spikes;
    while (spikes.empty() && given_ < last_step_) {
      despite_compaction([&] {
        if (!segment_ || given_ >= piece_end_) open_piece();
        spikes = segment_->next({given_, piece_end_});
      });
      given_ = spikes.empty() ? piece_end_ : spikes.back().step;
    }
    return spikes;
  }

 private:
  /// A running simulation replaces files by larger ones. So a failure is damage only if nothing has changed.
  template <class Read>
  void despite_compaction(const Read& read) {
    constexpr int max_attempts = 100;
    for (int attempt = 1;; ++attempt) {
      try {
        return read();
      } catch (const Damage&) {
        segment_.reset();
        std::vector<std::string> names = disk_.list(folder_);
        if (names == names_ || attempt == max_attempts) throw;
        names_ = std::move(names);
      }
    }
  }

  void open_piece() {
    const std::vector<SegmentId> segments = parse_all<SegmentId>(names_);
    const std::vector<Piece> pieces = cover(segments, {given_, last_step_});
    if (pieces.empty()) throw_gap(given_);
    segment_.emplace(disk_, folder_, segments[pieces.front().segment]);
    piece_end_ = pieces.front().range.last;
  }

  [[noreturn]] void throw_gap(Step after) const {
    throw Damage(folder_, fmt::format("the spikes after step {} are missing", after));
  }

  Disk& disk_;
  Path folder_;
  std::vector<std::string> names_;
  Step last_step_ = 0;
  Step given_ = 0;  // all spikes up to here were given or skipped
  std::optional<SegmentReader> segment_;
  Step piece_end_ = 0;
};

RecordReader::RecordReader(Disk& disk, const Path& folder) : impl_(std::make_unique<Impl>(disk, folder)) {}
RecordReader::~RecordReader() = default;
Step RecordReader::last_step() const { return impl_->last_step(); }
void RecordReader::skip_to(Step step) { impl_->skip_to(step); }
std::span<const Spike> RecordReader::next() { return impl_->next(); }

Step verify_record(Disk& disk, const Path& folder) {
  RecordReader reader(disk, folder);
  while (!reader.next().empty()) continue;
  return reader.last_step();
}

}  // namespace spikemux
