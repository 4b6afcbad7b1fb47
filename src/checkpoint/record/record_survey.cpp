#include "checkpoint/record/record_survey.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {

RecordSurvey::RecordSurvey(const Context& context, const SearchPath& folders, Epoch marked,
                           const std::set<Path>& distrusted, RunObserver& observer)
    : context_(context),
      marked_(marked),
      own_(context, folders, marked, distrusted, observer),
      damaged_(concatenate_all(context.communicator, own_.damaged())),
      found_(concatenate_all(context.communicator, own_.found())) {
  std::sort(found_.begin(), found_.end());
  // What is listed yields only to what that mark's epoch, or a later one, has written since.
  for (const FoundSteps& found : found_)
    ids_.push_back({found.steps, std::max(found.id.epoch, found.is_listed != 0 ? marked - 1 : 0)});
  latest_ = cover(ids_, {0, max_step});
  agree_on_facts();
}

void RecordSurvey::agree_on_facts() {
  const std::optional<MarkFile>& mark = own_.mark();
  const RecordFacts facts = mark ? mark->content.record.value_or(RecordFacts()) : RecordFacts();
  const bool is_newest = mark && mark->mark.epoch == marked_;
  const std::vector<std::uint64_t> agreed =
      all_reduce(context_.communicator, Channel::main,
                 {is_newest ? mark->content.lists.front().proven() : 0, is_newest ? facts.proven_for : 0,
                  max_step - facts.head_end},
                 Reduction::max);
  proven_ = static_cast<Step>(agreed[0]);
  proven_for_ = agreed[1];
  head_end_ = max_step - static_cast<Step>(agreed[2]);
}

Step RecordSurvey::stored_since(Epoch epoch, StepRange range) const {
  std::vector<SegmentId> ids;
  for (const FoundSteps& found : found_) {
    if (found.id.epoch >= epoch) ids.push_back({found.steps, found.id.epoch});
  }
  return covered_through(ids, range);
}

bool RecordSurvey::is_vouched_for_by(Epoch epoch, Step through) const {
  const bool is_proven = marked_ == epoch || proven_for_ == epoch;
  std::vector<SegmentId> vouched = ids_;
  for (std::size_t i = 0; i < found_.size(); ++i) {
    if (found_[i].id.epoch == epoch) continue;
    StepRange& range = vouched[i].range;
    range.last =
        is_proven && found_[i].is_listed != 0 ? std::clamp(proven_, range.after, range.last) : range.after;
  }
  const std::vector<SegmentPiece> witnesses = cover(vouched, {0, through}, Gaps::skip);
  // Such as the copies that an interrupted recovery has made.
  std::vector<std::array<SegmentPiece, 2>> doubted;
  for (const SegmentPiece& piece : latest({0, through})) {
    Step sure = std::max(piece.range.after, vouched[piece.segment].range.last);
    for (const SegmentPiece& witness : pieces_within(witnesses, {sure, piece.range.last})) {
      if (witness.range.after > sure) return false;
      doubted.push_back({witness, {piece.segment, witness.range}});
      sure = witness.range.last;
    }
    if (sure < piece.range.last) return false;
  }
  return differing(doubted).empty();
}

Counts RecordSurvey::count_here(Step through) const { return count_if_here(latest({0, through})); }

std::vector<SegmentPiece> RecordSurvey::best_among(std::span<const std::size_t> entries,
                                                   StepRange range) const {
  std::vector<SegmentId> ids;
  for (const std::size_t entry : entries) ids.push_back(ids_[entry]);
  std::vector<SegmentPiece> pieces = cover(ids, range, Gaps::skip);
  for (SegmentPiece& piece : pieces) piece.segment = entries[piece.segment];
  return pieces;
}

std::vector<StepRange> RecordSurvey::outdated_among(std::span<const SegmentPiece> pieces) const {
  std::vector<std::array<SegmentPiece, 2>> doubted;
  for (const SegmentPiece& piece : pieces) {
    for (const SegmentPiece& other : latest(piece.range)) {
      if (ids_[piece.segment].epoch < ids_[other.segment].epoch)
        doubted.push_back({other, {piece.segment, other.range}});
    }
  }
  return differing(doubted);
}

std::vector<StepRange> RecordSurvey::differing(std::span<const std::array<SegmentPiece, 2>> pairs) const {
  std::vector<StepRange> ranges;
  std::vector<Digest> differences;
  for (const auto& [one, other] : pairs) {
    if (found_[one.segment].id.epoch == found_[other.segment].id.epoch) continue;
    ranges.push_back(one.range);
    differences.push_back(count_if_here({&one, 1}).digest_of_both() -
                          count_if_here({&other, 1}).digest_of_both());
  }
  if (ranges.empty()) return {};
  differences = all_reduce(context_.communicator, Channel::main, differences, Reduction::sum);
  std::vector<StepRange> different;
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    if (differences[i] != 0) different.push_back(ranges[i]);
  }
  return different;
}

Counts RecordSurvey::count_if_here(std::span<const SegmentPiece> pieces) const {
  std::vector<StoredPiece> stored;
  for (const SegmentPiece& piece : pieces) {
    const FoundSteps& found = found_[piece.segment];
    if (found.lister == context_.rank())
      std::ranges::move(own_.pieces_of(found, piece.range), std::back_inserter(stored));
  }
  std::vector<Counts> counts(stored.size());
  naming_further_damage([&] {
    for_each_file(context_, stored.size(), [&](std::size_t i) {
      for_each_kind([&]<class Entry>(Entry) {
        SegmentReader reader = stored[i].open(context_.disk);
        for (std::span<const Entry> entries; entries = reader.next<Entry>(stored[i].range), !entries.empty();)
          counts[i].add_entries(entries);
      });
    });
  });
  Counts sum;
  for (const Counts& each : counts) sum.add(each);
  return sum;
}

void RecordSurvey::naming_further_damage(const std::function<void()>& read) const {
  checkpoint::naming_further_damage(context_, read, [this] { return own_.unread_files(); });
}

}  // namespace spikemux::checkpoint
