#include "checkpoint/recovery/checkpoint_search.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/summary.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/failed_reads.hpp"
#include "checkpoint/recovery/record_fit.hpp"
#include "checkpoint/witness/run_witness.hpp"

namespace spikemux::checkpoint {
namespace {

std::string describe_missing(const CheckpointId& id, std::span<const Rank> parts) {
  constexpr std::size_t most_named = 8;
  return fmt::format("no disk holds an intact state of rank{} {}{} of {}", parts.size() > 1 ? "s" : "",
                     fmt::join(parts.first(std::min(parts.size(), most_named)), ", "),
                     parts.size() > most_named ? fmt::format(" and {} more", parts.size() - most_named) : "",
                     id.parts);
}

/// Collective. The last epoch that has begun a recovery since the mark's, if there is one.
Epoch last_unfinished_recovery(const Context& context, const Mark& mark) {
  if (mark.epoch == 0) return 0;
  Epoch last = context.witness->newest_epoch();
  if (context.leads()) {
    for (const auto& probe :
         parse_all<FolderProbe>(list_unless_broken(context.disk, checkpoints_in(context.folder)))) {
      if (probe.epoch < context.epoch) last = std::max(last, probe.epoch);
    }
  }
  last = all_reduce(context.communicator, Channel::main, {last}, Reduction::max)[0];
  return last > mark.epoch ? last : 0;
}

/// Collective. Whether no step beyond the `mark` has been reported, or will be. Without a witness, nothing
/// keeps a machine that sleeps beside others from marking one.
bool is_last_save(const Context& context, const Mark& mark) {
  if (context.witness->vouches()) return true;
  if (context.sites.count() > 1) return false;
  std::optional<MarkFile> file;
  if (context.leads())
    file = newest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder));
  const bool was_alone = file && file->format != 0 && file->mark.epoch == mark.epoch &&
                         file->content.disks == 1 && file->content.attendance.empty();
  return holds_anywhere(context.communicator, Channel::main, was_alone);
}

Totals own_totals(const Context& context, const PartSurvey& parts) {
  Counts counts;
  for (const Path& file : parts.supplied) counts.add(PartReader(context.disk, file).counts());
  return counts.totals;
}

/// A recovery removes unsaved checkpoints, and the `unfinished` one may only be asleep. So these are left
/// out if it `condemns` them, and otherwise stored anew.
CheckpointChoice choose_checkpoint(const Context& context, Simulation& simulation, const SearchPath& folders,
                                   const RecoveryOptions& options, const Mark& mark, Epoch unfinished,
                                   bool condemns, const RecordSurvey& record, RunObserver& observer) {
  const Step saved = mark.saved;
  const Step record_end = record.whole_through();
  CheckpointChoice choice;
  const std::vector<CheckpointId> all = list_checkpoints(context, folders);
  const auto may_vanish = [&](const CheckpointId& id) {
    return id.epoch < unfinished && std::pair(id.epoch, id.step) > std::pair(mark.epoch, saved);
  };
  const auto is_unnamed_rewriting = [&](const CheckpointId& id) {
    return id.step == saved && id.epoch > mark.epoch;
  };
  const auto is_abandoned = [&](const CheckpointId& id) {
    return is_unnamed_rewriting(id) && is_last_save(context, mark);
  };
  // A link that was sent apart joins a chain only after its own step.
  const auto builds_on_unsaved = [&](const PartSurvey& parts) {
    if (parts.anchor > saved || parts.chain.empty() || parts.chain.links.back().kind() != StateKind::slices)
      return parts.anchor > saved;
    const auto named = std::ranges::find_if(
        all, [&](const CheckpointId& id) { return id.step == saved && id.epoch <= mark.epoch; });
    return named == all.end() || !ancestry_of(context, folders, *named)
                                      .chain.contains(parts.chain.links.back().id, StateKind::slices);
  };
  const auto choose = [&](const CheckpointId& id, PartSurvey parts, ReplayStart replay) {
    if (choice.id && is_abandoned(*choice.id)) choice.condemned.push_back(*choice.id);
    choice.id = id;
    choice.parts = std::move(parts);
    choice.replay = std::move(replay);
    // A recovery that has stored the step anew may yet remove this one, and all that it builds on.
    const bool is_superseded = std::ranges::any_of(all, [&](const CheckpointId& other) {
      return other.step == id.step && other.epoch > id.epoch && other.epoch <= mark.epoch;
    });
    choice.stands_in = is_superseded || is_unnamed_rewriting(id);
    if (is_superseded || may_vanish(id)) choice.parts.in_place = false;
    if (is_superseded || (may_vanish(id) && builds_on_unsaved(choice.parts)))
      choice.replay.has_safe_anchor = false;
  };
  const auto is_of_this_history = [&](const CheckpointId& id, const PartSurvey& parts) {
    const bool is_saved = id.step == saved && id == *std::ranges::find(all, saved, &CheckpointId::step);
    return simulation.leads_to(
        id.step, [&] { return own_totals(context, parts); }, is_saved);
  };
  // An interrupted rewriting may lack copies that the checkpoint which it came from has. That one must stay
  // anyway, so it takes less room to start from it than to store the rewriting anew.
  const auto is_final = [&] {
    return choice.parts.is_safe && !(choice.is_stored_anew() && is_abandoned(*choice.id));
  };
  for (const CheckpointId& id : all) {
    if (choice.id && (is_final() || id.step < choice.step())) break;
    if (id.step < context.origin_step() || !options.stands(id.step)) continue;
    if (condemns && may_vanish(id)) {
      choice.condemned.push_back(id);
      continue;
    }
    PartSurvey parts = survey_parts(context, folders, id, options.distrusted, observer);
    if (!parts.missing.empty()) choice.incomplete.push_back({id, parts.missing});
    if (id.step > options.last_step || (choice.id && !parts.is_safe)) continue;
    std::string loss;
    if (!parts.missing.empty()) {
      loss = describe_missing(id, parts.missing);
    } else if (!is_of_this_history(id, parts)) {
      loss = "it was saved with changes that have since been taken back";
    } else if (parts.needs_record_through > record_end) {
      loss = fmt::format("no disk holds the intact record after step {}", record_end);
    } else if (!fits_checkpoint(context, record, id, parts)) {
      loss = "what is left of the record has other spikes or samples than led to it";
      choice.doubts_later_record = true;
    } else if (!parts.anchor) {
      choose(id, std::move(parts), {});
    } else {
      Step lost = *parts.anchor;
      auto start = parts.chain.empty()
                       ? find_replay_start(context, folders, {lost, id.step}, options.distrusted, observer)
                       : find_links(context, folders, parts.chain, options.distrusted, observer, lost);
      if (start && !parts.chain.empty()) {
        start->fresh = find_fresh_links(context, folders, parts, start->links, options.distrusted, observer);
        parts.chain.fresh = start->fresh.links;
      }
      if (start) {
        choose(id, std::move(parts), std::move(*start));
      } else {
        loss = fmt::format("it builds on that of step {}, of which a part is missing or damaged", lost);
      }
    }
    if (!loss.empty() && id.step == std::max(saved, context.origin_step())) choice.loss = loss;
  }
  return choice;
}

Findings search(const Context& context, Simulation& simulation, bool with_origin,
                const RecoveryOptions& options, const Mark& mark, RunObserver& observer) {
  const SearchPath folders = search_path(context, with_origin);
  RecordSurvey record(context, folders, mark.epoch, options.distrusted, observer);
  const Step end = std::min(options.last_step, record.whole_through());
  const auto has_any_passed = [&] {
    return holds_anywhere(context.communicator, Channel::main, options.passes_early_end);
  };
  const bool summary_would_do = options.checkpoints.when == CheckpointPolicy::When::never &&
                                (end == options.last_step || (end > 0 && !has_any_passed()));
  std::optional<Summary> summary = summary_would_do ? find_summary(context, folders, end) : std::nullopt;
  const Epoch unfinished = with_origin ? 0 : last_unfinished_recovery(context, mark);
  const bool condemns = unfinished != 0 && is_last_save(context, mark);
  CheckpointChoice choice =
      choose_checkpoint(context, simulation, folders, options, mark, unfinished, condemns, record, observer);
  // If the saved one is lost, they are all that is left.
  if (!choice.condemned.empty() && choice.step() < mark.saved)
    choice =
        choose_checkpoint(context, simulation, folders, options, mark, unfinished, false, record, observer);
  // A checkpoint of that step is the newer one.
  if ((choice.id || options.needs_final_state) && choice.step() == end) summary.reset();
  if (!options.stands(end)) summary.reset();
  if (summary && !fits_summary(context, record, end, summary->counts)) {
    summary.reset();
    choice.doubts_later_record = true;
  }
  return {std::move(record), std::move(summary), std::move(choice)};
}

}  // namespace

Findings search_folders(const Context& context, Simulation& simulation, const RecoveryOptions& options,
                        const Mark& mark, Step held, RunObserver& observer) {
  const Step saved = mark.saved;
  Findings own = search(context, simulation, false, options, mark, observer);
  if (!context.origin || own.choice.step() >= std::max(saved, context.origin->step)) {
    refuse_loss_by_failed_reads(context, own, mark, held, options);
    return own;
  }
  Findings all = search(context, simulation, true, options, mark, observer);
  refuse_loss_by_failed_reads(context, all, mark, held, options);
  if (spares_simulating(all.summary, options) || all.choice.step() >= context.origin->step) return all;
  throw InputError(
      fmt::format("the checkpoint of step {} cannot be loaded: {}; {} the steps up to {} without {}",
                  std::max(saved, context.origin->step), all.choice.loss, lost_origin_words,
                  context.origin->step, context.origin->folder.string()));
}

}  // namespace spikemux::checkpoint
