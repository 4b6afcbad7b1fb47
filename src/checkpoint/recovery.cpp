#include "checkpoint/recovery.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/collect.hpp"
#include "checkpoint/collectives.hpp"
#include "checkpoint/commit.hpp"
#include "checkpoint/mark.hpp"
#include "checkpoint/part_survey.hpp"
#include "checkpoint/record_survey.hpp"
#include "checkpoint/rewrite.hpp"

namespace spikemux::checkpoint {
namespace {

/// The mark that counts among all sites'.
Mark agree_on_mark(const Context& context) {
  Mark own{.ended = true};
  if (context.leads()) own = newest_mark(context.disk.list(record_in(context.folder))).value_or(own);
  const auto parse = [](ByteView name) {
    return Mark::parse({reinterpret_cast<const char*>(name.data()), name.size()}).value();
  };
  const std::string name = own.name();
  const ByteView text = text_bytes(name);
  return parse(context.communicator.all_reduce(Channel::main, {text.begin(), text.end()},
                                               [&](Bytes& total, ByteView other) {
                                                 if (parse(total) < parse(other))
                                                   total.assign(other.begin(), other.end());
                                               }));
}

std::string describe_missing(const CheckpointId& id, std::span<const Rank> parts) {
  constexpr std::size_t most_named = 8;
  return fmt::format("no disk holds an intact state of rank{} {}{} of {}", parts.size() > 1 ? "s" : "",
                     fmt::join(parts.first(std::min(parts.size(), most_named)), ", "),
                     parts.size() > most_named ? fmt::format(" and {} more", parts.size() - most_named) : "",
                     id.parts);
}

struct Choice {
  std::optional<CheckpointId> id;
  PartSurvey parts;
};

Choice choose_checkpoint(const Context& context, const RecoveryOptions& options, Step saved, Step record_end,
                         RunObserver& observer) {
  Choice choice;
  std::string loss = "no disk holds it";
  for (const CheckpointId& id : list_checkpoints(context)) {
    if (id.step > options.last_step) continue;
    PartSurvey parts = survey_parts(context, id, options.distrusted, observer);
    if (parts.missing.empty() && parts.needs_record_through <= record_end) {
      choice = {id, std::move(parts)};
      break;
    }
    if (id.step != saved) continue;
    loss = parts.missing.empty() ? fmt::format("no disk holds the intact record after step {}", record_end)
                                 : describe_missing(id, parts.missing);
  }
  if (const Step step = choice.id ? choice.id->step : 0; step < saved) {
    observer.on_notice(fmt::format("the checkpoint of step {} is lost: {}; recomputing from {}", saved, loss,
                                   step == 0 ? "the start" : fmt::format("step {}", step)));
  }
  return choice;
}

/// Gets the record up to the checkpoint to both keepers: first from segments, then from the parts' tails.
void restore_record(const Context& context, const RecordSurvey& record, const Choice& choice) {
  const Step step = choice.id ? choice.id->step : 0;
  const StepRange only_in_tails = {std::min(record.whole_through(), step), step};
  Archive archive(context);
  record.restore(archive, only_in_tails.after);
  if (!only_in_tails.empty()) {
    std::vector<Bytes> tails;
    for (const Path& file : choice.parts.supplied) tails.push_back(PartReader(context.disk, file).tail());
    collect_record(context, archive, only_in_tails, tails);
  }
  if (context.keeps_record()) archive.tidy(step);
}

Counts load(const Context& context, Simulation& simulation, Step step, const Path& file) {
  PartReader part(context.disk, file);
  simulation.load(step, part);
  return part.counts();
}

}  // namespace

StartingPoint recover(const Context& context, Simulation& simulation, const RecoveryOptions& options,
                      RunObserver& observer) {
  const Mark mark = agree_on_mark(context);
  if (options.last_step < mark.saved) {
    throw InputError(fmt::format("the run is saved up to step {}, and cannot end at step {}", mark.saved,
                                 options.last_step));
  }
  const RecordSurvey record(context, observer);
  const Choice choice = choose_checkpoint(context, options, mark.saved, record.whole_through(), observer);
  const std::uint64_t recoveries = std::max(options.recoveries, mark.recoveries + (mark.ended ? 0 : 1));

  StartingPoint start{
      choice.id, {}, all_reduce(context.communicator, Channel::main, {recoveries}, Reduction::max)[0]};
  const Step step = start.step();
  remove_unfinished_files(context);
  restore_record(context, record, choice);
  if (!choice.id) {
    simulation.reset();
  } else if (choice.parts.in_place) {
    start.counts = load(context, simulation, step, choice.parts.supplied.at(0));
  } else {
    start.checkpoint = rewrite_checkpoint(context, step, choice.parts.supplied);
    start.counts = load(context, simulation, step,
                        context.folder_of(*start.checkpoint) / PartName{context.rank()}.name());
  }
  declare_saved(context,
                {.epoch = context.epoch, .saved = step, .held = step, .recoveries = start.recoveries});
  remove_earlier_checkpoints(
      context, [&](const CheckpointId& id) { return id.step == step && id != start.checkpoint; });
  return start;
}

}  // namespace spikemux::checkpoint
