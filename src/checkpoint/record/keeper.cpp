#include "checkpoint/record/keeper.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/record/collect.hpp"
#include "checkpoint/record/copying.hpp"

namespace spikemux::checkpoint {
namespace {

/// Tidying lists the folder. So it waits one more collection for so many files, and its cost for each
/// collection does not grow with the record.
constexpr std::size_t files_for_a_collection = 64;

/// The first site gets so much back with each collection, which is some times what that brings of new steps.
std::uint64_t refill_bytes(const RecordPolicy& policy) { return 4 * policy.stripe_bytes; }

}  // namespace

Keeper::Keeper(const Context& context, RestoredRecord restored)
    : context_(context),
      stripes_(context, restored.facts.head_end, restored.head_bytes),
      scrubber_(context, restored.facts.checks),
      share_(std::move(restored.share)),
      refills_(std::move(restored.refills)),
      facts_(restored.facts) {
  for (const Series series : context.kept_series()) series_.emplace_back(context, series, share_);
}

Step Keeper::collect(StepRange offered, std::span<const RecordBlocks> own) {
  const std::vector<Machine> holders = stripes_.holders_after(offered.after);
  const auto [range, bytes] = collect_record(context_, holders, offered, own);
  stripes_.on_stored(range, bytes);
  const std::lock_guard lock(mutex_);
  for (SegmentList& list : share_.lists) list.set(range, context_.epoch);
  std::ranges::count(holders, context_.site()) > 0 ? share_.steps.add(range) : share_.steps.remove(range);
  facts_.head_end = stripes_.head_end();
  return range.last;
}

void Keeper::follow_up(Step collected) {
  const bool tidies = holds_any() && collections_to_tidying_-- == 0;
  if (tidies) {
    for (SeriesArchive& each : series_) each.prune(collected);
    collections_to_tidying_ = series_.front().segment_count() / files_for_a_collection;
    const std::lock_guard lock(mutex_);
    has_many_files_ = collections_to_tidying_ > 0;
  }
  refill(refill_bytes(context_.record_policy));
  may_compact_ = tidies && refills_.empty();  // The supplies must keep their names.
}

void Keeper::compact(Step through) {
  if (!may_compact_) return;
  for (SeriesArchive& each : series_) {
    naming_further_damage([&] {
      if (each.merge_small(through, context_.epoch)) each.prune(through);
    });
  }
}

void Keeper::merge_small(Step through) {
  if (!holds_any()) return;
  for (SeriesArchive& each : series_) naming_further_damage([&] { each.merge_small(through, 0); });
}

void Keeper::remove_needless(Step through) {
  if (!holds_any()) return;
  for (SeriesArchive& each : series_) each.remove_needless(through);
}

void Keeper::complete() { refill(~std::uint64_t{0}); }

bool Keeper::is_being_refilled() const {
  const std::lock_guard lock(mutex_);
  return context_.site() == 0 && !refills_.empty();
}

void Keeper::refill(std::uint64_t enough_bytes) {
  for (std::uint64_t bytes = 0; !refills_.empty() && bytes <= enough_bytes;) {
    const auto [range, supplier] = refills_.front();
    Step reached = 0;
    std::uint64_t sent = 0;
    if (context_.rank() == context_.leader_of(supplier)) {
      sent = supply(range, reached);
    } else if (context_.rank() == context_.leader_of(0)) {
      receive_pieces(context_, context_.leader_of(supplier), Series::original);
    }
    const auto done = all_reduce(context_.communicator, record_channel, {reached, sent}, Reduction::max);
    reached = static_cast<Step>(done[0]);
    bytes += done[1] + 1;
    const std::lock_guard lock(mutex_);
    if (context_.site() == 0) share_.steps.add({range.after, reached});
    refills_.front().range.after = reached;
    if (reached == range.last) refills_.pop_front();
  }
}

std::uint64_t Keeper::supply(StepRange range, Step& reached) {
  if (supplies_.empty()) supplies_ = series_.front().pieces_through(refills_.back().range.last);
  const StoredPiece piece = pieces_within(supplies_, range).at(0);
  reached = piece.range.last;
  std::uint64_t bytes = 0;
  naming_further_damage([&] {
    bytes = send_pieces(context_, {&piece, 1}, context_.leader_of(0), Series::original);
  });
  return bytes;
}

void Keeper::naming_further_damage(const std::function<void()>& read) const {
  checkpoint::naming_further_damage(context_, read, [this] { return all_files(); });
}

bool Keeper::keeps_all(Step head_end, Step held) const {
  const bool is_spread = spreads_record(context_) && held > head_end;
  return is_spread ? context_.site() == 0 : context_.is_keeper(context_.site());
}

void Keeper::put_mark(Mark mark, MarkContent content) {
  std::unique_lock lock(mutex_);
  content.lists = share_.lists;
  RecordFacts& facts = content.record.emplace(facts_);
  const Step whole = share_.steps.whole_through();
  const bool lists_folder = !has_many_files_ || mark.ended;
  lock.unlock();
  for (SegmentList& list : content.lists)
    list.set({mark.held, mark.saved}, context_.epoch);  // These are on their way.
  facts.held = mark.held;
  facts.checks = scrubber_.times();
  const bool is_read = keeps_all(facts.head_end, facts.held);
  mark.held = is_read ? std::min(mark.held, whole) : 0;
  content.awaits_record = is_read && mark.held == 0 && mark.saved > 0;
  checkpoint::put_mark(context_.disk, context_.folder, mark, content,
                       lists_folder ? std::nullopt : last_mark_);
  // A keeper's last mark of the head holds more than the next, and so outranks one of the same save.
  if (last_mark_ > mark) {
    discard(context_.disk, record_in(context_.folder) / last_mark_.value().name());
    context_.disk.sync_folder(record_in(context_.folder));
  }
  last_mark_ = mark;
}

std::vector<SegmentFile> Keeper::all_files() const {
  std::unique_lock lock(mutex_);
  const SegmentLists lists = share_.lists;
  lock.unlock();
  return listed_files(context_, lists);
}

void Keeper::scrub() {
  scrubber_.run([this] { return all_files(); });
}

std::vector<SegmentFile> Keeper::files_through(Step through) {
  std::vector<SegmentFile> files;
  if (!holds_any()) return files;
  for (SeriesArchive& each : series_) {
    for (const StoredPiece& piece : each.pieces_through(through)) files.push_back(piece.file);
  }
  return files;
}

void Keeper::verify(Step through) {
  std::vector<SegmentFile> files = files_through(through);
  std::map<SegmentFile, std::uint64_t> passed = read_back_together(context_, files);
  const auto has_passed = [&](const SegmentFile& file) { return passed.contains(file); };
  for (std::size_t i = 0; i < files.size();) {
    std::optional<Damage> damage;
    try {
      if (!has_passed(files[i])) passed[files[i]] = read_back(context_, files[i]);
      ++i;
      continue;
    } catch (const Damage& found) {
      damage = found;
    }
    // A replaced process may still be merging segments. If one vanishes, a larger one has appeared.
    if (!has_vanished(context_.disk, damage->file) || files_through(through) == files) {
      std::erase_if(files, has_passed);
      throw_with_further(context_, *damage, files);
    }
    files = files_through(through);
    i = 0;
  }
  if (context_.leads() && keeps_all(facts_.head_end, through) &&
      newest_mark(context_.disk, context_.folder).value_or(Mark()).held < through)
    throw Damage(record_in(context_.folder), "the file that says how far it is saved is missing");
}

}  // namespace spikemux::checkpoint
