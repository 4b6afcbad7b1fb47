// What a command asks for, as far as one member can check that alone, and without changing the folder.
#include <fmt/format.h>

#include "launch/conversion/conversion.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/start/session/fit.hpp"
#include "launch/start/session/session.hpp"
#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/branches/branch_limits.hpp"
#include "simulator/model/branches/section_names.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/sections/vain_streams.hpp"

namespace spikemux::launch {

sim::Model Session::load_requested_model(Request& request, const Options& defaults) {
  request.overrides.duration_ms = settings_from(changed(defaults, request.options)).duration_ms;
  sim::Model model = sim::load_model(request.model_file.value(), request.overrides);
  if (!defaults.contains("duration"))
    request.options.emplace("duration", number_text(model.last_step * model.step_ms));
  requested_model_ = model.digest;
  requested_projections_ = model.projections;
  return model;
}

/// Without an origin that it can use, a member wants nothing, and joins like one that has lost its disk.
void Session::check_new_run() try {
  if (request_.origin) branch_point_ = BranchPoint::open(request_, group_.members, cannot_begin_);
  if (!request_.resume_if_started || !holds_a_run()) refuse_if_taken(group_.members == 1);
  if (request_.origin && !branch_point_) return;
  Request request = request_;
  Options defaults = branch_point_ ? branch_point_->complete(request, group_.members) : Options();
  const sim::Model model = load_requested_model(request, defaults);
  std::string changes;
  try {
    if (branch_point_) changes = branch_point_->check(request, model);
  } catch (const InputError& error) {
    const std::optional<Step> known =
        group_.members > 1 ? branch_point_->step_if_behind(model) : std::nullopt;
    if (!known) throw;
    cannot_begin_ = {error.what(), *known};
    if (speaks()) say(cannot_begin_.reason + "; asking the other machines whether they have a later step");
    return;
  }
  if (!branch_point_) {
    defaults = completed(changed({{"processes", std::to_string(group_.members)}}, request.options));
    // With --resume, the other machines may hold the run, and options that an earlier command gave it.
    if (!request.resume_if_started) request.options = defaults;
    defaults["threads"] = std::to_string(default_threads(model, settings_from(defaults).processes, group_));
  }
  Manifest wanted{.model = model.digest,
                  .options = changed(defaults, request.options),
                  .reference = reference_,
                  .names = sim::names_digest(*request.model_file, request.overrides),
                  .slice_steps = request.changes ? 1 : request.slice_steps,
                  .has_host_list = !request.host_options.hosts.empty()};
  const auto samples_weights = [](const sim::Recorder& each) {
    return std::holds_alternative<sim::WeightSampler>(each.model);
  };
  if (wanted.has_changes() && (model.last_step == 0 || std::ranges::any_of(model.recorders, samples_weights)))
    throw InputError("a run that a script changes needs a duration above 0, and can have no weight_sampler");
  if (wanted.has_changes() && settings_from(wanted.options).keep_every_ms > 0)
    throw InputError("a run that a script changes takes no --keep-every, since only its end can be branched");
  check_memory(model, *request.model_file, settings_from(wanted.options), group_);
  sim::check_neurons(model);
  if (!holds_a_run()) {
    check_budget(model, settings_from(wanted.options));
    if (request_.model_file && !wanted.has_changes()) sim::check_nestml_texts(*request_.model_file);
    const bool inherits_state = branch_point_ && branch_point_->origin();
    sim::check_streams(model, inherits_state ? &branch_point_->model() : nullptr);
    sim::refuse_vain_keys(model, branch_point_ ? &branch_point_->model() : nullptr);
    if (!inherits_state) sim::check_first_weights(model);
  }
  if (branch_point_) branch_point_->pass_on(wanted, model, request.accepts_earlier_results);
  if (wanted.origin) {
    // The highest revision wins, and with it the latest step that any machine knows to be saved.
    wanted.revision = wanted.origin->step;
    wanted.names_first_step = request.from_step.has_value();
    wanted.restarts = wanted.origin->changes = branch_point_->restarts(request);
  }
  if (speaks()) std::ranges::for_each(sim::count_edge_rows(model), say, &sim::RowCount::text);
  if (branch_point_ && speaks()) say(changes);
  wanted_ = std::move(wanted);
  request_ = std::move(request);
} catch (const OriginOutOfStep& error) {
  if (group_.members == 1 || !request_.resume_if_started) throw;
  cannot_begin_ = {error.what()};
  if (speaks()) say(cannot_begin_.reason + "; asking the other machines whether the run has begun");
}

void Session::check_resumption() {
  const std::optional<Manifest> manifest = readable_manifest(job_.folder);
  if (manifest && manifest->reference)
    throw InputError(job_.folder.string() + " holds a reference, which cannot be resumed");
  if (request_.options.contains("processes")) group_.ranks_here(settings_from(request_.options).processes);
  if (group_.members == 1 && !has_manifest(job_.folder)) {
    throw InputError(
        fmt::format("{} holds no run to resume{}", job_.folder.string(), how_to_mend(job_.folder)));
  }
  if (!unchecked_) return;
  const bool has_begun = manifest && (manifest->run != 0 || group_.members == 1);
  std::optional<std::string> duration;
  const auto is_usable = [&] {
    // Only a `run` learns its duration without the folder's copy.
    if (group_.members == 1 || request_.origin) return damage_of_model(job_.folder, manifest->files).empty();
    return find_unusable(model_folder(job_.folder), manifest->files).empty();
  };
  if (has_begun && is_usable()) {
    duration = check_request(*manifest);
  } else if (!request_.origin) {  // The check waits for the other machines' copy of the model.
    Request request = request_;
    load_requested_model(request, {});
    duration = request.options.at("duration");
  }
  if (duration) request_.options.emplace("duration", *duration);
}

/// Refuses a `run` or `branch` that describes another run than the folder holds. Returns the duration that it
/// gives, if it gives one.
std::optional<std::string> Session::check_request(const Manifest& held) {
  Request request = std::exchange(unchecked_, {}).value();
  if (request.origin) return check_stored_branch(std::move(request), held);
  const Manifest converted = conversion::judged(job_.folder, held);
  request.overrides.quirks = converted.quirks;
  Manifest wanted{.model = load_requested_model(request, {}).digest,
                  .names = sim::names_digest(*request.model_file, request.overrides)};
  if (wanted.model == converted.copy_digest) wanted.model = held.model;
  refuse_other_run(job_.folder, wanted, converted);
  return request.options.at("duration");
}

}  // namespace spikemux::launch
