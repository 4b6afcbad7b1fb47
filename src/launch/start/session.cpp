#include "launch/start/session.hpp"

#include <fmt/format.h>

#include "launch/folder/earlier_releases.hpp"
#include "launch/folder/identity.hpp"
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

bool holds_unbegun_run(const Path& folder) {
  return readable_manifest(folder).value_or(Manifest{.run = 1}).run == 0;
}

}  // namespace

Session::Session(Request request, Group group, bool reference)
    : request_(std::move(request)), group_(std::move(group)), reference_(reference) {
  job_.folder = request_.folder;
  if (job_.folder.empty()) throw InputError("the run's folder needs a name");
  request_.options = normalised(request_.options);
  appoint_deputy();
  for (const Path& folder : {job_.folder.parent_path(), job_.folder}) forget_missing_names(folder);
  if (request_.origin || request_.model_file) unchecked_ = request_;
  // Several members come one by one, and a folder that the first has only set up binds none of the others.
  const bool has_run = holds_a_run() && (group_.members == 1 || !holds_unbegun_run(job_.folder));
  if (unchecked_ && !(request_.resume_if_started && has_run)) check_new_run();
  if (!wanted_) check_resumption();
  refuse_foreign_names(job_.folder);
  made_folder_ = !is_there(job_.folder);
  const Settings timeouts = early_timeouts(request_);
  const FolderLock::Patience patience{timeouts.timeout, timeouts.progress_timeout,
                                      group_.role == Role::rank ? "rank" : "host", group_.tells_of_waits()};
  lock_.emplace(
      job_.folder, group_.command, group_.member, [this](bool alone) { enter(alone); }, patience);
  job_.check_folder = [this] { lock_->check_folder(); };
  branch_point_.reset();
  inspect_folder();
}

void Session::appoint_deputy() {
  const auto end_now = [this](const Outcome& outcome) {
    say(outcome.message);
    if (!reference_ && has_manifest(job_.folder)) say("to go on: " + group_.resume_command);
    group_.exit_now(outcome);
  };
  deputy_.emplace(
      Deputy::Duties{.when = "before the run started", .look = group_.look_out, .end_now = end_now});
}

StatusFile& Session::status() {
  deputy_.reset();
  return *status_;
}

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
  if (request_.origin) branch_point_ = BranchPoint::open(*request_.origin, group_.members);
  if (!request_.resume_if_started || !holds_a_run()) refuse_if_taken(group_.members == 1);
  if (request_.origin && !branch_point_) return;
  Request request = request_;
  Options defaults = branch_point_ ? branch_point_->complete(request, group_.members) : Options();
  const sim::Model model = load_requested_model(request, defaults);
  const std::string changes = branch_point_ ? branch_point_->check(request, model) : "";
  if (!branch_point_) {
    defaults = completed(changed({{"processes", std::to_string(group_.members)}}, request.options));
    // With --resume, the other machines may hold the run, and options that an earlier command gave it.
    if (!request.resume_if_started) request.options = defaults;
    defaults["threads"] = std::to_string(default_threads(model, settings_from(defaults).processes, group_));
  }
  Manifest wanted{.model = model.digest,
                  .options = changed(defaults, request.options),
                  .reference = reference_,
                  .origin = branch_point_ ? branch_point_->origin() : std::nullopt,
                  .edition = request.overrides.edition};
  check_memory(model, *request.model_file, settings_from(wanted.options), group_);
  sim::check_neurons(model);
  if (branch_point_) wanted.simulated_by.merge(branch_point_->simulated_by());
  if (wanted.origin) {
    // The highest revision wins, and with it the latest step that any machine knows to be saved.
    wanted.revision = wanted.origin->step;
    wanted.restarts = wanted.origin->changes = branch_point_->restarts(request);
  }
  if (branch_point_ && speaks()) say(changes);
  wanted_ = std::move(wanted);
  request_ = std::move(request);
  unchecked_.reset();
} catch (const OriginOutOfStep& error) {
  if (group_.members == 1 || !request_.resume_if_started) throw;
  cannot_begin_ = error.what();
  if (speaks()) say(cannot_begin_ + "; asking the other machines whether the branch has begun");
}

void Session::check_resumption() {
  const std::optional<Manifest> manifest = readable_manifest(job_.folder);
  if (manifest && manifest->reference)
    throw InputError(job_.folder.string() + " holds a reference, which cannot be resumed");
  if (request_.options.contains("processes")) group_.ranks_here(settings_from(request_.options).processes);
  if (group_.members == 1 && !has_manifest(job_.folder)) {
    throw InputError(fmt::format("{} holds no run to resume", job_.folder.string()));
  }
  if (!unchecked_) return;
  const bool has_begun = manifest && (manifest->run != 0 || group_.members == 1);
  std::optional<std::string> duration;
  if (has_begun && find_damage(model_folder(job_.folder), manifest->files).empty()) {
    duration = check_request(*manifest);
  } else if (!request_.origin) {  // The check waits for the other machines' copy of the model.
    Request request = request_;
    request.overrides.edition = manifest.value_or(Manifest()).edition;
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
  request.overrides.edition = held.edition;
  Manifest wanted{.model = load_requested_model(request, {}).digest};
  if (was_copied_from(job_.folder, held, wanted.model)) wanted.model = held.model;
  // Lest the user turn to `branch --resume` in vain.
  if (held.origin) refuse_flawed_run(job_.folder, held, StoredModel(job_.folder, held).model());
  refuse_other_run(job_.folder, wanted, held);
  return request.options.at("duration");
}

void Session::refuse_if_taken(bool alone) const {
  const Path& folder = job_.folder;
  if (readable_manifest(folder).value_or(Manifest()).reference)
    throw InputError(folder.string() + " already holds a reference; choose another --out");
  // Another member may just have filled the folder. It cannot have started the run without this one.
  if ((has_manifest(folder) && (alone || !holds_unbegun_run(folder))) || is_there(folder / "checkpoints") ||
      is_there(folder / "record")) {
    throw InputError(fmt::format("{} already holds a run; choose another --out, or go on with: {}",
                                 folder.string(), group_.resume_command));
  }
}

void Session::enter(bool alone) {
  const Path& folder = job_.folder;
  if (alone && group_.members > 1) lock_probe_.emplace(folder);
  const bool is_new = wanted_ || unchecked_;
  if (is_new && !(request_.resume_if_started && holds_a_run())) refuse_if_taken(alone);
  const std::optional<Manifest> held = readable_manifest(folder);
  const bool is_being_set_up = is_new && !alone && held && held->run == 0;
  if (wanted_ && held && !is_being_set_up) refuse_other_run(folder, *wanted_, *held);
  found_no_run_ = !holds_a_run() || is_being_set_up;
  const std::uint64_t launcher = group_.role == Role::launcher ? random_id() : 0;
  status_.emplace(folder, ProcessStatus{.role = group_.role, .index = group_.member, .launcher = launcher});
  deputy_->keep_fresh(*status_);
  if (alone) {
    status_->supersede_others();
    clear_rendezvous(folder);
  }
  if (!wanted_ || !found_no_run_) return;
  // The first machine's run counts, whichever came first.
  if (!held || (group_.member == 0 && !other_identity(*wanted_, *held).empty())) create_run();
  remember_host_options(folder, request_.host_options, wanted_->options,
                        earlier_);  // in case the others do not come
}

void Session::create_run() {
  ModelCopyDraft draft(job_.folder, group_.member);
  Manifest manifest = wanted_.value();
  manifest.files = draft.copy_from(request_.model_file.value(), request_.overrides);
  remove_manifest(job_.folder);
  draft.install();
  write_manifest(job_.folder, manifest);
}

void Session::inspect_folder() {
  const Path& folder = job_.folder;
  found_steps_ = stored_steps(*make_system_disk(), folder);
  try {
    found_manifest_ = read_file(manifest_file(folder));
    stored_ = read_manifest(folder);
    damage_ = stored_ ? find_damage(model_folder(folder), stored_->files) : folder.string() + " holds no run";
  } catch (const FormatError& error) {
    damage_ = error.what();
  }
  if (stored_)
    stored_->options = changed(stored_->options, recall_own_options(folder, request_.host_options));
  if (wanted_ && found_no_run_) {
    // In a shared folder, too, each member brings its own run to the agreement.
    if (stored_ && !other_identity(*wanted_, *stored_).empty())
      damage_ = fmt::format("another machine has set up {} with {}", folder.string(),
                            other_identity(*wanted_, *stored_));
    wanted_->files = stored_.value_or(Manifest()).files;
    stored_ = wanted_;
  }
  if (!damage_.empty()) return;
  if (!request_.options.contains("duration")) doubt_ = doubt_about_duration(folder, *stored_);
  stored_ = with_latest_options(with_restarts(folder, *stored_), leavers_in(folder, *stored_));
}

/// Other machines can make up for a lost run.json.
bool Session::holds_a_run() const {
  return has_manifest(job_.folder) ||
         (group_.members > 1 && format_of_mark(*make_system_disk(), job_.folder) != 0);
}

bool Session::speaks() const { return group_.role == Role::launcher || group_.member == 0; }

void Session::take_back_if_refused(const Outcome& outcome) try {
  if (outcome.exit_status != exit_bad_input || std::exchange(has_left_, true)) return;
  deputy_.reset();
  lock_probe_.reset();
  lock_->exclusively([&] {
    lock_->leave();
    const Path& folder = job_.folder;
    const auto disk = make_system_disk();
    const StoredSteps steps = stored_steps(*disk, folder);
    const auto values = [](const StoredSteps& each) {
      return std::tie(each.saved, each.recorded, each.ended);
    };
    if (!found_no_run_) {
      if (values(steps) == values(found_steps_)) earlier_.put_back();
    } else if (lock_->alone() && disk->list(folder / "record").empty()) {
      status_->supersede_others();
      status_->remove();
      clear_rendezvous(folder);
      remove_unbegun_run(folder);
      if (made_folder_) disk->remove(folder);
    }
  });
} catch (const std::exception& error) {  // which must not hide the refusal
  say(error.what());
}

Settings Session::own_settings() const {
  Settings settings = settings_from(changed(stored_ ? stored_->options : Options(), request_.options));
  if (group_.role == Role::rank) settings.evict_after.reset();  // a stored one, from a run with --hosts
  return settings;
}

std::string Session::describe_saved() const try {
  const Step saved = read_run_status(job_.folder).last_saved_step;
  if (saved == 0) return "nothing is saved yet";
  if (!has_model_) return fmt::format("the last saved step is {}", saved);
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
