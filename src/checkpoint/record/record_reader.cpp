#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/record/entry_stream.hpp"
#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

class RecordReader::Impl {
 public:
  Impl(Disk& disk, const Path& folder, unsigned threads)
      : disk_(disk),
        folder_(record_in(folder)),
        names_(list_record(disk, folder)),
        run_(require_one_record(disk, folder, names_)),
        segments_(parse_all<SegmentId>(names_)),
        decoders_(threads) {
    despite_compaction([&] {
      const bool has_checkpoints = !parse_all<CheckpointId>(disk.list(checkpoints_in(folder))).empty();
      const std::optional<Mark> mark = read_list();
      if (!mark && segments_.empty() && !has_checkpoints) return;
      if (!mark) throw Damage(folder_, "the file that says how far it is saved is missing");
      pieces_ = list_.cover(segments_, {0, mark->reached()});
      const Step covered = pieces_.empty() ? 0 : pieces_.back().range.last;
      if (covered < mark->held) throw_gap(covered);
      last_step_ = covered;
    });
  }

  Step last_step() const { return last_step_; }
  void skip_to(Step step) {
    for_each_kind([&]<class Entry>(Entry) { stream<Entry>().skip_through(std::max<Step>(step, 1) - 1); });
  }
  void stop_after(Step step) { end_ = std::min(end_, step); }
  void keep_only(std::vector<bool> sources) { decoders_.keep_only(std::move(sources)); }

  template <class Entry>
  std::span<const Entry> next() {
    std::span<const Entry> entries;
    despite_compaction([&] {
      entries =
          stream<Entry>().next(std::min(end_, last_step_), [&](Step after) { return open_piece(after); });
    });
    return entries;
  }

 private:
  template <class Entry>
  EntryStream<Entry>& stream() {
    return std::get<EntryStream<Entry>>(streams_);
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
        segments_ = parse_all<SegmentId>(names_);
        pieces_.clear();
      }
    }
  }

  /// A RecordWriter's segments may have no digest to tell another record by, but it never replaces one.
  void drop_other_written_record(std::vector<std::string>& names) const {
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<SegmentId> id = SegmentId::parse(name);
      return id && id->epoch == 0 && !std::ranges::binary_search(names_, name);
    });
  }

  OpenPiece open_piece(Step after) {
    if (pieces_.empty() || after < pieces_.front().range.after || after >= pieces_.back().range.last)
      pieces_ = list_.cover(segments_, {after, last_step_});
    if (pieces_.empty()) throw_gap(after);
    const SegmentPiece& piece = *std::ranges::partition_point(
        pieces_, [&](const SegmentPiece& each) { return each.range.last <= after; });
    auto segment = std::make_shared<SegmentReader>(disk_, folder_, segments_[piece.segment]);
    if (!run_) run_ = segment->run();
    if (!is_same_run(segment->run(), *run_)) {
      throw FormatError(fmt::format(
          "{} has become another run's record while it was read, or one run was copied over another: {} does "
          "not fit",
          folder_.string(), segment->file().path().filename().string()));
    }
    return {std::move(segment), piece.range.last};
  }

  [[noreturn]] void throw_gap(Step after) const {
    throw Damage(folder_, fmt::format("the spikes after step {} are missing", after));
  }

  Disk& disk_;
  Path folder_;
  std::vector<std::string> names_;
  std::optional<StoredRun> run_;
  std::vector<SegmentId> segments_;  // among the names
  SegmentList list_;
  std::vector<SegmentPiece> pieces_;  // of those that count, from some step to the next gap
  Step last_step_ = 0;
  Step end_ = max_step;
  BlockDecoders decoders_;
  std::tuple<EntryStream<Spike>, EntryStream<Sample>> streams_{decoders_, decoders_};
};

RecordReader::RecordReader(Disk& disk, const Path& folder, unsigned threads)
    : impl_(std::make_unique<Impl>(disk, folder, threads)) {}
RecordReader::~RecordReader() = default;
Step RecordReader::last_step() const { return impl_->last_step(); }
void RecordReader::skip_to(Step step) { impl_->skip_to(step); }
void RecordReader::stop_after(Step step) { impl_->stop_after(step); }
void RecordReader::keep_only(std::vector<bool> sources) { impl_->keep_only(std::move(sources)); }
std::span<const Spike> RecordReader::next() { return impl_->next<Spike>(); }
std::span<const Sample> RecordReader::next_samples() { return impl_->next<Sample>(); }

Step verify_record(Disk& disk, const Path& folder) {
  RecordReader reader(disk, folder);
  reader.keep_only({});
  while (!reader.next().empty() || !reader.next_samples().empty()) continue;
  return reader.last_step();
}

}  // namespace spikemux
