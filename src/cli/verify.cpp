// The command that checks a run's record against the reference, on a sample of its neurons.
#include "simulator/reference/verify.hpp"

#include <fmt/format.h>

#include "base/affordable_threads.hpp"
#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "cli/run_reader.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/files.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::cli {
namespace {

std::vector<SourceId> pick_sample(const sim::Model& model, const Arguments& arguments) {
  sim::NeuronSample sample = sim::sample_to_verify(model, arguments.sample_size, arguments.sample_seed);
  if (sample.candidates == 0) {
    throw InputError(
        "no neuron can be verified, since none is recorded together with all its sources; run the model with "
        "record = true in every population");
  }
  if (sample.candidates < model.neurons()) {
    launch::say(fmt::format(
        "the sample is of the {} neurons that are recorded together with all their sources; the model has {}",
        sample.candidates, model.neurons()));
  }
  return std::move(sample.neurons);
}

}  // namespace

int verify(const Arguments& arguments) {
  if (arguments.sample_size == 0) throw InputError("--neurons must be at least 1");
  const Path& folder = arguments.request.folder;
  const launch::Manifest manifest = manifest_for_wiring(folder);
  if (manifest.origin) {
    throw InputError(
        fmt::format("{} is a branch, whose first steps followed another model; verify its origin instead",
                    folder.string()));
  }
  if (manifest.has_changes()) {
    throw InputError(
        fmt::format("{0} is a script's run, whose model may have changed on its way; check it with: {1} "
                    "reference --changes "
                    "{2}/model/changes.log {2}/model/model.toml --out ref && {1} compare {2} ref",
                    folder.string(), arguments.request.program, launch::shell_word(folder)));
  }
  const Recorded run(folder);
  sim::Selection record(run.folder(), arguments.filter);
  const Step last_step = record.steps().last;
  if (last_step < record.steps().first)
    throw InputError(fmt::format("{} holds no saved step to verify", folder.string()));
  const launch::ReadModel stored = launch::read_model_copy(folder, manifest);
  const std::vector<SourceId> sample = pick_sample(stored.model, arguments);

  const auto workers =
      make_thread_pool(static_cast<Worker>(std::min<std::size_t>(affordable_threads(), sample.size())));
  const sim::Verdict verdict = sim::verify_spikes(
      stored.model, sample, last_step, [&] { return record.next(); }, *workers);
  require_same_run(folder, manifest);
  if (const auto& found = verdict.difference) {
    fmt::print(answers(),
               "the record differs from the reference: neuron {} fires at step {} ({} ms) only in the {}\n",
               sim::id_of(stored.model, found->spike.source), found->spike.step,
               record.time().milliseconds(found->spike.step), found->is_recorded ? "record" : "reference");
    return launch::exit_other;
  }
  fmt::print(
      answers(),
      "the record agrees with the reference: {} neurons got {} deliveries and fired {} spikes in {} steps\n",
      sample.size(), verdict.deliveries, verdict.spikes, last_step);
  run.note_if_unfinished(record.last_step());
  return launch::exit_finished;
}

}  // namespace spikemux::cli
