#include "checkpoint/record/restoring.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/record/copying.hpp"

namespace spikemux::checkpoint {
namespace {

/// What a site has of one series.
struct Holding {
  std::vector<SegmentPiece> pieces;
  StepSet unusable;  ///< Its segments of these steps are damaged or out of date.
  StepSet usable;
};

struct Transfer {
  SegmentPiece piece;
  Machine receiver = 0;
};

/// Steps beyond the head that lie on the same sites.
struct Stretch {
  StepRange range;
  std::vector<Machine> holders = {};  ///< Ascending.
};

/// For one series. All processes come to the same plan.
class Restorer {
 public:
  Restorer(const Context& context, const RecordSurvey& survey, Series series, StepRange spread)
      : context_(context), survey_(survey), series_(series), spread_(spread), choice_(context) {}

  /// Collective.
  void find_holdings();
  void plan_head();
  void plan_stripes(bool may_put_off);
  /// Collective.
  void copy() const;

  SegmentList list_for(Machine site, Step proven) const;
  StepSet steps_of(Machine site) const;
  const std::deque<Refill>& refills() const { return refills_; }

 private:
  std::vector<Stretch> stretches() const;
  void plan_stretch(const Stretch& stretch, bool may_put_off);
  void add_transfer(const Stretch& stretch, Machine receiver);
  std::vector<Transfer> transfers_in_rounds() const;
  Rank sender_of(const Transfer& transfer) const { return survey_.found()[transfer.piece.segment].lister; }
  void enter(Machine site, SegmentList& list) const;

  const Context& context_;
  const RecordSurvey& survey_;
  Series series_;
  StepRange spread_;  // the steps after the head
  SiteChoice choice_;
  std::vector<Holding> holdings_;  // by site
  std::vector<Transfer> transfers_;
  std::deque<Refill> refills_;
};

void Restorer::find_holdings() {
  const auto is_of_series = [&](const FoundSteps& found) {
    return found.of_origin == 0 && found.series == series_;
  };
  std::vector<std::vector<std::size_t>> entries(context_.sites.count());
  for (std::size_t i = 0; i < survey_.found().size(); ++i) {
    const FoundSteps& found = survey_.found()[i];
    if (is_of_series(found)) entries[context_.sites.of(found.lister)].push_back(i);
  }
  holdings_.resize(entries.size());
  // A damaged segment that cannot be renamed must not be listed with the others of its epoch.
  for (const FoundSteps& damaged : survey_.damaged()) {
    const StepRange range = {damaged.id.range.after, std::min(damaged.id.range.last, spread_.last)};
    if (is_of_series(damaged)) holdings_[context_.sites.of(damaged.lister)].unusable.add(range);
  }
  for (Machine site = 0; site < holdings_.size(); ++site) {
    Holding& holding = holdings_[site];
    holding.pieces =
        survey_.best_among(entries[site], {context_.is_keeper(site) ? 0 : spread_.after, spread_.last});
    for (const StepRange range : survey_.outdated_among(holding.pieces)) holding.unusable.add(range);
    for (const SegmentPiece& piece : holding.pieces) holding.usable.add(piece.range);
    for (const StepRange range : holding.unusable.ranges()) holding.usable.remove(range);
  }
}

void Restorer::plan_head() {
  for (const Machine site : context_.keepers) {
    StepSet gaps;
    gaps.add({0, spread_.after});
    for (const StepRange range : holdings_[site].usable.ranges()) gaps.remove(range);
    for (const StepRange gap : gaps.ranges()) {
      for (const SegmentPiece& piece : survey_.latest(gap)) transfers_.push_back({piece, site});
    }
  }
}

std::vector<Stretch> Restorer::stretches() const {
  if (spread_.empty()) return {};
  std::vector<Step> bounds = {spread_.after, spread_.last};
  for (const Holding& holding : holdings_) {
    for (const StepRange range : holding.usable.ranges())
      bounds.insert(bounds.end(),
                    {std::max(range.after, spread_.after), std::max(range.last, spread_.after)});
  }
  // What no site holds yet, such as an origin's record, is spread by its segments.
  for (const SegmentPiece& piece : survey_.latest(spread_)) {
    if (survey_.found()[piece.segment].of_origin != 0) bounds.push_back(piece.range.last);
  }
  std::ranges::sort(bounds);
  bounds.erase(std::unique(bounds.begin(), bounds.end()), bounds.end());
  std::vector<Stretch> all;
  for (std::size_t i = 1; i < bounds.size(); ++i) all.push_back({{bounds[i - 1], bounds[i]}});
  for (Machine site = 0; site < holdings_.size(); ++site) {
    for (const StepRange range : holdings_[site].usable.ranges()) {
      auto stretch = std::ranges::lower_bound(all, range.after, {},
                                              [](const Stretch& each) { return each.range.after; });
      for (; stretch != all.end() && stretch->range.last <= range.last; ++stretch)
        stretch->holders.push_back(site);
    }
  }
  return all;
}

void Restorer::plan_stripes(bool may_put_off) {
  for (const Stretch& stretch : stretches()) plan_stretch(stretch, may_put_off);
}

void Restorer::plan_stretch(const Stretch& stretch, bool may_put_off) {
  const std::uint64_t seed = stretch.range.after;
  const std::vector<Machine>& holders = stretch.holders;
  for (const Machine site : choice_.to_be_enough(holders, seed)) add_transfer(stretch, site);
  if (!holders.empty() && holders.front() == 0) return;
  if (!may_put_off || holders.empty()) return add_transfer(stretch, 0);
  refills_.push_back({stretch.range, holders[seed % holders.size()]});
}

void Restorer::add_transfer(const Stretch& stretch, Machine receiver) {
  std::vector<SegmentPiece> pieces;
  if (stretch.holders.empty()) {
    pieces = survey_.latest(stretch.range);
  } else {
    const Machine sender = choice_.least_loaded(stretch.holders, stretch.range.after);
    choice_.add_load(sender, stretch.range.steps());
    pieces = pieces_within(holdings_[sender].pieces, stretch.range);
  }
  choice_.add_load(receiver, stretch.range.steps());
  for (const SegmentPiece& piece : pieces) transfers_.push_back({piece, receiver});
}

/// A process takes part in one transfer at a time. In this order, few of them wait for a busy partner.
std::vector<Transfer> Restorer::transfers_in_rounds() const {
  std::vector<Transfer> left = transfers_;
  std::ranges::stable_sort(left, std::greater(),
                           [](const Transfer& each) { return each.piece.range.steps(); });
  std::vector<Transfer> ordered;
  while (!left.empty()) {
    std::vector<bool> is_busy(context_.communicator.size());
    std::erase_if(left, [&](const Transfer& transfer) {
      const Rank receiver = context_.leader_of(transfer.receiver);
      if (is_busy[sender_of(transfer)] || is_busy[receiver]) return false;
      is_busy[sender_of(transfer)] = is_busy[receiver] = true;
      ordered.push_back(transfer);
      return true;
    });
  }
  return ordered;
}

void Restorer::copy() const {
  for (const Transfer& transfer : transfers_in_rounds()) {
    const Rank receiver = context_.leader_of(transfer.receiver);
    if (context_.rank() == sender_of(transfer)) {
      const auto pieces =
          survey_.own().pieces_of(survey_.found()[transfer.piece.segment], transfer.piece.range);
      survey_.naming_further_damage([&] { send_pieces(context_, pieces, receiver, series_); });
    } else if (context_.rank() == receiver) {
      receive_pieces(context_, sender_of(transfer), series_);
    }
  }
}

void Restorer::enter(Machine site, SegmentList& list) const {
  const Epoch copies = epoch_of_copies(context_);
  for (const SegmentPiece& piece : holdings_[site].pieces)
    list.set(piece.range, survey_.found()[piece.segment].id.epoch);
  for (const StepRange range : holdings_[site].unusable.ranges()) list.set(range, copies);
  for (const Transfer& transfer : transfers_) {
    if (transfer.receiver == site) list.set(transfer.piece.range, copies);
  }
  for (std::size_t i = 0; site == 0 && i < refills_.size(); ++i) list.set(refills_[i].range, copies);
}

/// For the steps that the site lacks, it has the first one's list, since folders may be merged.
SegmentList Restorer::list_for(Machine site, Step proven) const {
  SegmentList list(context_.epoch, proven);
  enter(0, list);
  if (site != 0) enter(site, list);
  return list;
}

StepSet Restorer::steps_of(Machine site) const {
  StepSet steps = holdings_[site].usable;
  for (const Transfer& transfer : transfers_) {
    if (transfer.receiver == site) steps.add(transfer.piece.range);
  }
  return steps;
}

/// If no mark tells where the head ends, the recovery has read all of a large record, and knows its sizes.
void find_head(const Context& context, const RecordSurvey& survey, Step through, RestoredRecord& restored) {
  Step& end = restored.facts.head_end = survey.head_end();
  if (end != max_step) return;
  for (const SegmentPiece& piece : survey.latest({0, through})) {
    restored.head_bytes += survey.found()[piece.segment].bytes;
    if (restored.head_bytes < context.record_policy.head_bytes) continue;
    end = piece.range.last;
    return;
  }
}

}  // namespace

RestoredRecord restore_copies(const Context& context, const RecordSurvey& survey, Step through, Step proven,
                              Epoch proven_for) {
  survey.own().set_damaged_aside();
  RestoredRecord restored{.share = {},
                          .facts = {.proven_for = proven_for, .checks = survey.own().check_times()}};
  find_head(context, survey, through, restored);
  const Step head_end = spreads_record(context) ? std::min(restored.facts.head_end, through) : through;
  if (!context.is_keeper(context.site())) restored.share.foreign_through = head_end;
  for (const Series series : context.kept_series()) {
    Restorer restorer(context, survey, series, {head_end, through});
    restorer.find_holdings();
    restorer.plan_head();
    // Steps that are simulated again are compared with the first site's record.
    restorer.plan_stripes(through <= proven && can_do_without_first(context));
    restorer.copy();
    restored.share.lists.push_back(restorer.list_for(context.site(), proven));
    restored.share.steps = restorer.steps_of(context.site());
    restored.refills = restorer.refills();
  }
  return restored;
}

}  // namespace spikemux::checkpoint
