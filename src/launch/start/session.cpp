#include "launch/start/session.hpp"

#include <fmt/format.h>

#include "launch/folder/own_names.hpp"
#include "launch/start/fit.hpp"
#include "launch/start/rendezvous.hpp"
#include "launch/status/run_status.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "simulator/dynamics/neuron_group.hpp"

namespace spikemux::launch {
namespace {

bool is_there(const Path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

}  // namespace

Session::Session(Request request, Group group, bool reference)
    : request_(std::move(request)), group_(std::move(group)), reference_(reference) {
  job_.folder = request_.folder;
  if (job_.folder.empty()) throw InputError("the run's folder needs a name");
  request_.options = normalised(request_.options);
  for (const Path& folder : {job_.folder.parent_path(), job_.folder}) forget_missing_names(folder);
  if (request_.origin) open_origin();
  new_run_ = request_.model_file && !(request_.resume_if_started && has_manifest(job_.folder));
  new_run_ ? check_new_run() : check_resumption();
  refuse_foreign_names(job_.folder);
  lock_.emplace(job_.folder, group_.command, group_.member, [this](bool alone) { enter(alone); });
  job_.check_folder = [this] { lock_->check_folder(); };
  branch_point_.reset();
  inspect_folder();
}

void Session::open_origin() {
  if (request_.resume_if_started && has_manifest(job_.folder)) return resume_branch(request_);
  branch_point_ = BranchPoint::open(*request_.origin, group_.members);
  if (branch_point_) {
    defaults_ = branch_point_->complete(request_, group_.members);
  } else {
    request_.model_file.reset();  // it joins like a machine that has lost its disk
  }
}

sim::Model Session::load_requested_model() {
  request_.overrides.duration_ms = settings_from(changed(defaults_, request_.options)).duration_ms;
  sim::Model model = sim::load_model(*request_.model_file, request_.overrides);
  requested_model_ = model.digest;
  requested_projections_ = model.projections;
  if (!defaults_.contains("duration"))
    request_.options.emplace("duration", number_text(model.last_step * model.step_ms));
  return model;
}

void Session::check_new_run() {
  refuse_if_taken(group_.members == 1);
  const sim::Model model = load_requested_model();
  const std::string changes = branch_point_ ? branch_point_->check(request_, model) : "";
  Options& options = request_.options;
  if (!branch_point_) {
    options.emplace("processes", std::to_string(group_.members));
    options = completed(options);
    defaults_["threads"] = std::to_string(default_threads(model, settings_from(options).processes, group_));
  }
  check_memory(model, *request_.model_file, settings_from(changed(defaults_, options)), group_);
  sim::check_neurons(model);
  if (branch_point_ && (group_.role == Role::launcher || group_.member == 0)) say(changes);
}

void Session::check_resumption() {
  request_.overrides.edition = readable_manifest(job_.folder).value_or(Manifest()).edition;
  if (request_.model_file) load_requested_model();
  if (request_.options.contains("processes")) group_.ranks_here(settings_from(request_.options).processes);
  if (group_.members == 1 && !has_manifest(job_.folder)) {
    throw InputError(fmt::format("{} holds no run to resume", job_.folder.string()));
  }
}

void Session::refuse_if_taken(bool alone) const {
  const Path& folder = job_.folder;
  if (readable_manifest(folder).value_or(Manifest()).reference)
    throw InputError(folder.string() + " already holds a reference; choose another --out");
  // Another member may just have filled the folder. It cannot have started the run without this one.
  const auto awaits_members = [&] {
    return !alone && readable_manifest(folder).value_or(Manifest{.run = 1}).run == 0;
  };
  if ((has_manifest(folder) && !awaits_members()) || is_there(folder / "checkpoints") ||
      is_there(folder / "record")) {
    throw InputError(fmt::format("{} already holds a run; choose another --out, or go on with: {}",
                                 folder.string(), group_.resume_command));
  }
}

void Session::enter(bool alone) {
  if (alone && group_.members > 1) lock_probe_.emplace(job_.folder);
  if (new_run_ && !(request_.resume_if_started && has_manifest(job_.folder))) refuse_if_taken(alone);
  const std::uint64_t launcher = group_.role == Role::launcher ? random_id() : 0;
  status_.emplace(job_.folder,
                  ProcessStatus{.role = group_.role, .index = group_.member, .launcher = launcher});
  if (alone) {
    status_->supersede_others();
    clear_rendezvous(job_.folder);
  }
  if (new_run_ && !has_manifest(job_.folder)) create_run();
}

void Session::create_run() {
  ModelCopyDraft draft(job_.folder, group_.member);
  const std::optional<Origin> origin = branch_point_ ? branch_point_->origin() : std::nullopt;
  // The highest revision wins, and with it the latest step that any machine knows to be saved.
  Manifest manifest{.revision = origin ? origin->step : 0,
                    .model = *requested_model_,
                    .options = changed(defaults_, request_.options),
                    .files = draft.copy_from(*request_.model_file, request_.overrides),
                    .reference = reference_,
                    .origin = origin,
                    .edition = request_.overrides.edition};
  if (branch_point_) manifest.simulated_by.merge(branch_point_->simulated_by());
  draft.install();
  write_manifest(job_.folder, manifest);
}

void Session::inspect_folder() {
  const std::string folder = job_.folder.string();
  try {
    stored_ = read_manifest(job_.folder);
    damage_ = stored_ ? find_damage(model_folder(job_.folder), stored_->files) : folder + " holds no run";
  } catch (const FormatError& error) {
    damage_ = error.what();
  }
  if (!stored_) return;
  if (stored_->reference && !new_run_)
    throw InputError(folder + " holds a reference, which cannot be resumed");
  if (requested_model_ && !was_copied_from(job_.folder, *stored_, *requested_model_)) {
    throw InputError(fmt::format("{} holds a run of another model or seed than {}", folder,
                                 request_.model_file->string()));
  }
  const std::string difference = disagreement(request_.options, stored_->options);
  if (new_run_ && !difference.empty()) {
    throw InputError(fmt::format("another machine has set up {} with other options: {}", folder, difference));
  }
}

Settings Session::own_settings() const {
  Settings settings = settings_from(changed(stored_ ? stored_->options : Options(), request_.options));
  if (group_.role == Role::rank) settings.evict_after.reset();  // a stored one, from a run with --hosts
  return settings;
}

std::string Session::describe_saved() const try {
  const Step saved = read_run_status(job_.folder).last_saved_step;
  if (saved == 0) return "nothing is saved yet";
  if (job_.model.populations.empty()) return fmt::format("the last saved step is {}", saved);
  return "the last saved is " + name_interval(job_.model, saved);
} catch (const Error& error) {
  return fmt::format("cannot tell what is saved: {}", error.what());
}

void Session::tell(const Outcome& outcome) const {
  say(outcome.message);
  if (outcome.exit_status == exit_finished || outcome.exit_status == exit_bad_input || reference_) return;
  if (!lock_->holds_folder()) return;
  say(describe_saved());
  say("to go on: " + group_.resume_command);
}

}  // namespace spikemux::launch
