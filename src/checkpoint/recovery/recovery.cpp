#include "checkpoint/recovery/recovery.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/earlier_formats.hpp"
#include "checkpoint/epoch/budgeted_disk.hpp"
#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/moving/live_move.hpp"
#include "checkpoint/record/reading_back.hpp"
#include "checkpoint/record/restoring.hpp"
#include "checkpoint/recovery/chain_mending.hpp"
#include "checkpoint/recovery/chain_spreading.hpp"
#include "checkpoint/recovery/checkpoint_search.hpp"
#include "checkpoint/recovery/clean_up.hpp"
#include "checkpoint/recovery/failed_reads.hpp"
#include "checkpoint/recovery/fallback_mending.hpp"
#include "checkpoint/recovery/going_ahead.hpp"
#include "checkpoint/recovery/kept_mending.hpp"
#include "checkpoint/recovery/leavers.hpp"
#include "checkpoint/recovery/missing_copies.hpp"
#include "checkpoint/recovery/record_fit.hpp"
#include "checkpoint/recovery/replaying.hpp"
#include "checkpoint/recovery/rewrite.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "checkpoint/saving/commit.hpp"
#include "checkpoint/saving/form_choice.hpp"
#include "checkpoint/witness/run_witness.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// The largest of all processes' marks, with the most that any of them holds of the record.
Mark agree_on_mark(const Context& context, const Mark& own) {
  const auto parse = [](ByteView name) {
    return Mark::parse({reinterpret_cast<const char*>(name.data()), name.size()}).value();
  };
  const auto encode = [](const Mark& mark) {
    Bytes name;
    ByteWriter(name).raw(text_bytes(mark.name()));
    return name;
  };
  const auto merge = [&](Bytes& total, ByteView other) {
    Mark first = parse(total);
    Mark second = parse(other);
    first.held = second.held = std::max(first.held, second.held);
    total = encode(std::max(first, second));
  };
  return parse(context.communicator.all_reduce(Channel::main, encode(own), merge));
}

/// It is below all that a run writes.
constexpr Mark no_mark{.ended = true};

/// This site's mark, for its leader.
MarkFile stored_mark(const Context& context) {
  MarkFile none{{}, no_mark};
  if (!context.leads()) return none;
  return newest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder))
      .value_or(none);
}

/// Once the record is spread, only the first site's mark has in its name how much of it there is.
Mark with_spread_record(const MarkFile& file) {
  Mark mark = file.mark;
  if (const auto& facts = file.content.record; facts && facts->held > facts->head_end)
    mark.held = facts->held;
  return mark;
}

/// Collective. The mark that readers go by on the site that has come furthest, if it is beyond the `newest`.
/// A copy of the run that was resumed by itself has a later epoch, though it may not have come as far.
std::optional<Mark> mark_beyond(const Context& context, const Mark& newest) {
  std::optional<MarkFile> file;
  if (context.leads())
    file = furthest_mark_file(context.disk, context.folder, list_record(context.disk, context.folder));
  const Mark own = file && file->format != 0 ? file->mark : Mark();
  const std::uint64_t saved = all_reduce(context.communicator, Channel::main, {own.saved}, Reduction::max)[0];
  if (saved <= newest.saved) return {};
  return agree_on_mark(context, own.saved == saved ? own : Mark());
}

/// Collective. The last step that the run has reached. If no mark tells it
/// because the site's own is lost, its files do.
Step last_reached(const Context& context, const Mark& stored, const Mark& agreed) {
  Step reached = agreed.reached();
  if (context.leads() && reached == 0 && (stored == no_mark || stored == mark_after_loss))
    reached = last_step_with_a_file(context.disk, context.folder, list_record(context.disk, context.folder));
  return static_cast<Step>(all_reduce(context.communicator, Channel::main, {reached}, Reduction::max)[0]);
}

/// For a site's leader. Whoever made or moved those folders need not have synced them.
void sync_names_of_states(const Context& context) {
  for (const Path& states :
       {states_in(context.folder, StateKind::slices), copies_in(context.folder, StateKind::slices),
        copies_in(context.folder, StateKind::checkpoint)}) {
    if (!list_unless_broken(context.disk, states).empty()) context.disk.sync_folder(states);
  }
}

std::string describe_loss(const CheckpointChoice& choice, Step saved, bool has_finished) {
  return fmt::format("the checkpoint of step {} is lost: {}; {} from {}", saved, choice.loss,
                     has_finished ? "a longer run would recompute" : "recomputing",
                     choice.id ? fmt::format("step {}", choice.step()) : "the start");
}

/// Gets the record up to `step` to its sites: first from segments, then from the tails of the parts.
std::shared_ptr<Keeper> restore_record(const Context& context, const RecordSurvey& record, Step step,
                                       const CheckpointChoice& choice) {
  remove_unfinished_files(context);
  if (step > 0 && context.leads()) ensure_mark(context.disk, context.folder, context.run());
  const StepRange tail_steps = choice.id ? only_in_tails(record, *choice.id, choice.parts) : StepRange();
  auto keeper = std::make_shared<Keeper>(
      context, restore_copies(context, record, step > choice.step() ? step : tail_steps.after, choice.step(),
                              choice.id.value_or(CheckpointId()).epoch));
  if (!tail_steps.empty()) {
    std::vector<Bytes> tails;
    for (const Path& file : choice.parts.supplied) tails.push_back(PartReader(context.disk, file).tail());
    std::vector<RecordBlocks> sequences(tails.size());
    std::ranges::transform(tails, sequences.begin(), [](ByteView tail) { return RecordBlocks{tail}; });
    keeper->collect(tail_steps, sequences);
  }
  keeper->merge_small(choice.step());
  return keeper;
}

Replayer& replayer_of(Simulation& simulation) {
  Replayer* const host = simulation.replayer();
  if (host == nullptr)
    throw InputError("the checkpoint needs a replay of its spikes, which this program cannot do");
  return *host;
}

/// Has `replay` run, and notes what that took.
template <class Replay>
void time_replay(const Context& context, const CheckpointChoice& choice, StartingPoint& start,
                 const Replay& replay) {
  const TimePoint began = context.communicator.scheduler().now();
  replay();
  start.replay = context.communicator.scheduler().now() - began;
  start.replayed_steps = choice.step() - choice.replays_after();
}

/// Sets `start.checkpoint` to the chosen one as it then is: in this layout, and with all that it needs on two
/// sites if there are two.
void restore_checkpoint(const Context& context, Simulation& simulation, const CheckpointChoice& choice,
                        StartingPoint& start) {
  const PartSurvey& parts = choice.parts;
  // A branch's first checkpoint must stand alone, and so must one whose anchor has lost its second copy.
  const bool must_be_whole =
      parts.anchor && (choice.step() == context.origin_step() || !choice.replay.has_safe_anchor);
  SavedCheckpoint& saved = start.checkpoint.emplace(SavedCheckpoint{choice.id.value()});
  const bool is_stored_anew = must_be_whole || !parts.in_place;
  const CopyLayout& layout = must_be_whole ? context.ring.whole() : context.ring.layout_for(parts.chain);
  saved.holders = is_stored_anew ? layout.holders(context.sites) : parts.holders();
  if (is_stored_anew) context.communicator.barrier(Channel::main);  // every folder now has a mark
  if (must_be_whole) {
    return time_replay(context, choice, start, [&] {
      saved.id = make_checkpoint_whole(context, replayer_of(simulation), choice.step(), parts, choice.replay);
    });
  }
  if (!parts.in_place) saved.id = rewrite_checkpoint(context, choice.step(), parts);
  saved.is_brief = parts.anchor.has_value();
  saved.chain = parts.chain;
  saved.anchor = choice.replay.anchor;
  if (saved.anchor && !choice.replay.has_doubled_anchor)
    keep_anchor_twice(context, *saved.anchor, context.rank());
  if (choice.replay.kind == StateKind::base) saved.base = choice.replay.id;
}

/// A branch falls back to its first checkpoint, so that must outlast a damaged file and lost disks too. It
/// may stay in another layout. This comes last, since it needs the room that the clean-up has made.
void restore_first(const Context& context, const CleanUp& clean_up, const ReplayStart& first,
                   StartingPoint& start) {
  if (context.sites.count() > 1 && !first.id) return;  // It is the start, and so in place.
  context.communicator.barrier(Channel::main);
  if (context.sites.count() == 1) {
    const CheckpointId id = start.reserve.first.value();
    for (Rank part = context.rank(); part < id.parts; part += context.communicator.size())
      keep_anchor_twice(context, id, part);
    return context.communicator.barrier(Channel::main);
  }
  if (add_missing_copies(context, first.id.value(), first.parts)) return;
  start.reserve.first = rewrite_checkpoint(context, first.step(), first.parts);
  context.communicator.barrier(Channel::main);
  clean_up.remove_outdated(start);
}

/// Whether a move has kept in memory what the `choice` would have to replay. Any other frees its memory.
bool is_in_memory(Simulation& simulation, const CheckpointChoice& choice) {
  LiveMove* const move = simulation.live_move();
  if (move == nullptr) return false;
  if (choice.parts.anchor && move->impl().leads_to(choice.step())) return true;
  move->impl().give_up();
  return false;
}

/// A live move shows that nothing has failed since the run last built on the links, and it reads none.
std::vector<PartSurvey> with_checks_unless(bool is_live, std::span<const PartSurvey> found) {
  std::vector<PartSurvey> links(found.begin(), found.end());
  for (PartSurvey& link : links) {
    if (is_live) link.unchecked.clear();
  }
  return links;
}

void load(const Context& context, Simulation& simulation, const CheckpointChoice& choice,
          const LinkFiles& links, StartingPoint& start) {
  const CheckpointId id = start.checkpoint.value().id;
  PartReader part(context.disk, id == choice.id ? choice.parts.supplied.at(0)
                                                : context.folder_of(id) / PartName{context.rank()}.name());
  start.counts = part.counts();
  if (!part.anchor()) return simulation.load(id.step, part);
  Replayer& host = replayer_of(simulation);
  WithoutTrains items(part);
  if (is_in_memory(simulation, choice)) {
    Step replayed = 0;
    time_replay(context, choice, start,
                [&] { replayed = simulation.live_move()->impl().restore(host, items); });
    start.replayed_steps = replayed;
    start.log.emplace(context.placement, context.rank(), part.anchor().value(), part);
  } else {
    time_replay(context, choice, start, [&] {
      start.log = replay_log(context, host, part, choice.parts.chain, choice.replay, links);
    });
  }
  host.load_brief(id.step, items);
}

/// A link's file is mended under its old name. On one site, so is every other that has a copy.
void trust_mended_files(const Context& context, const StartingPoint& start, std::set<Path>& distrusted) {
  for (const NeededState& state : states_needed_by(start.checkpoint, start.reserve)) {
    if (!state.is_link && (context.sites.count() > 1 || state.has_fallback)) continue;
    for (const Path& states : states_and_copies_in(context.folder, state.kind)) {
      const Path folder = states / state.id.name();
      std::erase_if(distrusted,
                    [&](const Path& file) { return file == folder || file.parent_path() == folder; });
    }
  }
}

struct FoundStart {
  ReplayStart first;  ///< A branch's first checkpoint, if it is whole and the start is a later one.
  MendedChain chain;  ///< The start's.
};

/// What the survey has put off. It throws the Damage of all files, so that the next epoch mends them at once.
void read_stripes(const Context& context, std::span<const SegmentFile> files, SideJobs& jobs) {
  const auto read_all = [&] {
    for_each_file(context, files.size(), [&](std::size_t nth) {
      jobs.rethrow_error();
      read_back_and_sync(context, files[nth]);
    });
  };
  naming_further_damage(context, read_all, [&] { return std::vector(files.begin(), files.end()); });
}

FoundStart find_start(const Context& context, Simulation& simulation, RecoveryOptions& options,
                      const Mark& mark, Step held, Machine former_sites, RunObserver& observer,
                      StartingPoint& start, const GoAhead& go_ahead) {
  const Step saved = mark.saved;
  const Findings found = search_folders(context, simulation, options, mark, held, observer);
  const auto& [record, summary, choice] = found;
  const bool is_wanted = options.stands(saved);
  options.keeps_taken_back = !is_wanted && choice.step() < simulation.step_before_taken_back();
  // A start lacks only its spares, and a refusal tells the user what to do.
  if (is_wanted && choice.step() < saved && !summary && !options.may_recompute &&
      !context.witness->refuses_start_at(choice.step())) {
    throw Fault(
        fmt::format("the checkpoint of step {} cannot be loaded without the machines that are missing: {}",
                    saved, choice.loss));
  }
  // A step that is taken back needs no checkpoint, but the one before it does.
  const bool lacks_all = !is_wanted && !choice.id && !choice.incomplete.empty();
  if ((is_wanted || lacks_all) && !summary) refuse_loss_by_leavers(context, choice, mark, options);
  const std::optional<Mark> beyond = mark_beyond(context, mark);
  const Mark& furthest = beyond && beyond->saved <= options.last_step ? *beyond : mark;
  if (furthest.saved > saved && options.stands(furthest.saved)) {
    refuse_loss_by_failed_reads(context, found, furthest, held, options);
    if (!summary) refuse_loss_by_leavers(context, choice, furthest, options);
  }
  const CleanUp clean_up(context, simulation, options, observer);
  clean_up.refuse_foreign_fallback(choice);
  context.witness->claim(context, simulation, choice.step(), choice.loss);
  if (choice.step() < furthest.saved && (options.stands(furthest.saved) || lacks_all) &&
      is_first_on_machine(context.communicator)) {
    observer.on_notice(describe_loss(choice, furthest.saved, summary.has_value()));
  }

  const bool needs_state = !spares_simulating(summary, options);
  const bool is_live = is_in_memory(simulation, choice);
  if (choice.parts.anchor && needs_state && !is_live && choice.replays_after() < choice.step() &&
      is_first_on_machine(context.communicator)) {
    observer.on_notice(fmt::format("replaying the spikes of steps {} to {}, for what was learned from them",
                                   choice.replays_after() + 1, choice.step()));
  }

  start = {.step = summary ? summary->step : choice.step(), .saved = choice.step()};
  const bool drops_later_record =
      choice.doubts_later_record || !(options.keeps_taken_back || options.stands(record.whole_through()));
  start.held = std::max(start.step, drops_later_record ? 0 : std::min(held, record.whole_through()));
  if (!is_wanted) start.due = options.keeps_taken_back ? simulation.step_before_taken_back() : saved;
  if (options.keeps_taken_back) start.stays_saved = saved;
  ReplayStart first;
  if (choice.step() > context.origin_step()) {
    first =
        find_anchor(context, search_path(context, false), context.origin_step(), options.distrusted, observer)
            .value_or(first);
  }
  clean_up.make_room(choice, first.id, mark);
  start.record = restore_record(context, record, start.held, choice);
  clean_up.note_loss(choice, mark);
  options.budget.share_out(context);
  if (choice.id) restore_checkpoint(context, simulation, choice, start);
  start.reserve.first =
      choice.id && choice.step() == context.origin_step() ? start.checkpoint.value().id : first.id;
  const auto restore_state = [&, &chosen = choice, &ended = summary](const LinkFiles& links) {
    if (needs_state) start.checkpoint ? load(context, simulation, chosen, links, start) : simulation.reset();
    if (ended) {
      if (needs_state) start.repeats_from = start.counts;
      start.counts = context.rank() == 0 ? ended->counts : Counts();
    }
    if (!needs_log(context, options.checkpoints, simulation.replayer())) {
      start.log.reset();
    } else if (!start.log) {
      start.log.emplace(context.placement, context.rank(), start.step);
    }
  };
  const Chain chain = start.checkpoint ? start.checkpoint->chain : Chain();
  const std::span found_links = std::span(choice.replay.links).first(chain.links.size());
  const bool goes_ahead = may_go_ahead(context, start, options);
  SideJobs jobs(context, goes_ahead);
  if (std::vector<SegmentFile> files = record.own().put_off_files(); !files.empty())
    jobs.spawn([&, files = std::move(files)] { read_stripes(context, files, jobs); });
  MendedChain mended = mend_chain(context, jobs, chain, with_checks_unless(is_live, found_links),
                                  former_sites, restore_state, [&] {
                                    if (goes_ahead) go_ahead_of(jobs, context, options, go_ahead);
                                  });
  return {std::move(first), std::move(mended)};
}

}  // namespace

void recover(Context& context, Simulation& simulation, RecoveryOptions& options, RunObserver& observer,
             StartingPoint& start, const GoAhead& go_ahead) {
  const MarkFile file = stored_mark(context);
  const Mark& stored = file.mark;
  const Mark mark = agree_on_mark(context, with_spread_record(file));
  const Step reached = last_reached(context, stored, mark);
  if (options.last_step < reached) {
    // The application may go on as if this step were done, so it must be this run's.
    if (context.leads())
      require_own_run(context.run(), stored_run(context.disk, context.folder).value_or(context.run()),
                      context.folder);
    throw StepPassed(
        fmt::format("the run is saved up to step {}, and cannot end at step {}", reached, options.last_step),
        reached);
  }
  context.witness->throw_if_passed();
  const Mark reported = agree_on_mark(context, options.reported);
  const Mark newest = std::max({mark, reported, context.witness->last_saved()});
  if (context.leads()) {
    reinstate_intact_segments(context);
    sync_names_of_states(context);
    if (context.sites.count() > 1) context.disk.sync_folder(checkpoints_in(context.folder));  // for the probe
  }
  const Machine former_sites = file.format != 0 && stored.epoch == mark.epoch ? file.content.disks : 0;
  auto [first, chain] =
      find_start(context, simulation, options, newest, mark.held, former_sites, observer, start, go_ahead);
  trust_mended_files(context, start, options.distrusted);
  const std::uint64_t recoveries = std::max(options.recoveries, mark.recoveries + (mark.ended ? 0 : 1));
  const bool has_sample_digests =
      start.counts.sample_digest && start.repeats_from.value_or(Counts()).sample_digest;
  // This collective also shows that all have restored their files.
  const std::vector<std::uint64_t> highest = all_reduce(
      context.communicator, Channel::main,
      {recoveries, has_sample_digests ? 0U : 1U, context.leads() && has_kept_folders(context) ? 1U : 0U},
      Reduction::max);
  start.recoveries = highest[0];
  start.has_kept_folders = highest[2] != 0;
  declare_saved(
      context,
      {.epoch = context.epoch, .saved = start.saved, .held = start.held, .recoveries = start.recoveries},
      *start.record, start.checkpoint.value_or(SavedCheckpoint()).holders,
      context.rank() == 0 && start.saved > 0 ? simulation.history(start.saved) : 0, start.stays_saved);
  remove_probe(context);
  remove_earlier_probes(context);
  start.record->remove_needless(start.held);
  if (highest[1] != 0) {
    start.record->complete();  // They are taken from the first site.
    earlier::take_sample_digests_from_record(context, start);
  }
  const CleanUp clean_up(context, simulation, options, observer);
  const std::optional<SavedCheckpoint> older = clean_up.remove_outdated(start);
  options.budget.share_out(context);
  if (start.reserve.first && !first.parts.has_all_copies) restore_first(context, clean_up, first, start);
  for (const NeededState& state : states_needed_by(start.checkpoint, start.reserve))
    move_copies_apart(context, state.id, state.kind);
  if (start.checkpoint)
    start.close_links = spread_chain(context, start.checkpoint->chain, std::move(chain), observer);
  if (older && start.step == options.last_step) mend_fallback(context, *older, options.distrusted);
  if (!options.keeps_taken_back) simulation.on_recovered();
}

}  // namespace spikemux::checkpoint
