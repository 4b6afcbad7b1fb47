#include "launch/start/session/session.hpp"

#include <fmt/format.h>

#include <future>

#include "base/reading.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/broken_folder.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/folder/guards/shared_folder.hpp"
#include "launch/start/members/rendezvous.hpp"
#include "launch/status/run_status.hpp"
#include "launch/status/starting_job.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/witness/open_witness.hpp"

namespace spikemux::launch {
namespace {

/// An empty folder is no sign of a run.
bool is_used(const Path& path) { return is_a_folder(path) ? !entries_of(path).empty() : is_there(path); }

/// A lost node keeps its locks until the file server gives up on it, which may be after Slurm has.
bool is_requeued_job() {
  const char* restarts = std::getenv("SLURM_RESTART_COUNT");
  return restarts != nullptr && std::atoi(restarts) > 0;
}

bool holds_unbegun_run(const Path& folder) {
  return readable_manifest(folder).value_or(Manifest{.run = 1}).run == 0;
}

/// A removal that waits for the file server cannot be called back, so none is sent without need.
void remove_manifests(const Path& folder, Disk& disk) {
  for (const Path& file : {manifest_file(folder), spare_manifest_file(folder)}) {
    if (is_name_taken(file)) disk.remove(file);
  }
}

}  // namespace

void give_up_broken_folder(Request& request, Role role) {
  const bool goes_on = request.resume_if_started || !(request.model_file || request.origin);
  if (!goes_on || !set_aside_if_broken(request.folder, role)) return;
  request.model_file.reset();  // Only the others' run may fill the folder.
  request.origin.reset();
}

Session::Session(Request request, Group group, bool reference)
    : request_(std::move(request)), group_(std::move(group)), reference_(reference) {
  job_.folder = request_.folder;
  job_.consent = request_.consent;
  if (job_.folder.empty()) throw InputError("the run's folder needs a name");
  request_.options = normalised(request_.options);
  appoint_deputy();
  for (const Path& folder : {job_.folder.parent_path(), job_.folder}) forget_missing_names(folder);
  require_shared_folder(job_.folder);
  // A task has given its sign before it joined the others.
  const Descriptor sign = group_.role == Role::launcher && is_locked_folder(job_.folder)
                              ? show_starting_job(job_.folder, State::building)
                              : Descriptor();
  // The search lists every checkpoint, so of the members that share a folder, only the first to enter makes
  // it.
  const bool searches_on_entry = group_.members > 1 && is_locked_folder(job_.folder);
  if (!searches_on_entry) refuse_links(job_.folder);
  if (request_.origin || request_.model_file) unchecked_ = request_;
  // Several members come one by one, and a folder that the first has only set up binds none of the others.
  const bool has_run = holds_a_run() && (group_.members == 1 || !holds_unbegun_run(job_.folder));
  if (unchecked_ && !(request_.resume_if_started && has_run)) check_new_run();
  if (!wanted_) check_resumption();
  refuse_foreign_names(job_.folder);
  conversion::refuse_files_in_the_way(job_.folder);
  made_folder_ = !is_there(job_.folder);
  const auto on_entry = [&](FolderLock& lock) {
    if (lock.alone() && searches_on_entry) refuse_links(job_.folder);
    enter(lock);
  };
  // Otherwise it may set up the run.
  const auto can_follow = [&] { return group_.member != 0 && readable_manifest(job_.folder); };
  lock_.emplace(job_.folder, group_.command, group_.member, on_entry, patience(), can_follow);
  branch_point_.reset();
  inspect_folder();
  if (!wanted_ || request_.resume_if_started) given_options_ = request_.options;
}

FolderLock::Patience Session::patience() const {
  const Settings timeouts = early_timeouts(request_);
  return {timeouts.timeout, timeouts.progress_timeout, group_.role == Role::rank ? "rank" : "machine",
          group_.tells_of_waits(), is_requeued_job()};
}

void Session::appoint_deputy() {
  // The duration of `run --resume` may stand in a model that has not been read yet.
  const std::string advice = request_.resume_if_started
                                 ? "to go on, give the same command again"
                                 : "to go on: " + command_to_go_on(request_, request_.options);
  const auto end_now = [this, advice](const Outcome& outcome) {
    say(outcome.message);
    try {
      if (!reference_ && has_manifest(job_.folder)) say(advice);
    } catch (const ReadFailure& failure) {
      say(failure.what());
    }
    group_.exit_now(outcome);
  };
  deputy_.emplace(
      Deputy::Duties{.when = "before the run started", .look = group_.look_out, .end_now = end_now});
}

StatusFile& Session::status() {
  deputy_.reset();
  return *status_;
}

void Session::refuse_if_taken(bool alone) const {
  const Path& folder = job_.folder;
  if (readable_manifest(folder).value_or(Manifest()).reference)
    throw InputError(folder.string() + " already holds a reference; choose another --out");
  // Another member may just have filled the folder. It cannot have started the run without this one.
  if ((has_manifest(folder) && (alone || !holds_unbegun_run(folder))) || is_used(folder / "checkpoints") ||
      is_used(folder / "record")) {
    if (const std::string mend = has_manifest(folder) ? "" : how_to_mend(folder); !mend.empty())
      throw InputError(
          fmt::format("{} already holds a run, which has lost its run.json{}", folder.string(), mend));
    throw InputError(fmt::format("{} already holds a run; choose another --out, or go on with: {}",
                                 folder.string(), command_to_go_on(request_, {})));
  }
}

void Session::enter(FolderLock& lock) {
  const Path& folder = job_.folder;
  if (lock.alone() && group_.members > 1) lock_probe_.emplace(folder);
  lock.begin_tenure();
  job_.check_folder = [&lock] { lock.check_folder(); };
  disk_ = make_guarded_disk(folder, job_.check_folder);
  const bool alone = lock.alone();
  has_had_company_ = !alone;
  const bool is_new = unchecked_.has_value();
  if (is_new && !(request_.resume_if_started && holds_a_run())) refuse_if_taken(alone);
  const std::optional<Manifest> held = readable_manifest(folder);
  const bool is_being_set_up = is_new && !alone && held && held->run == 0;
  if (wanted_ && held && !is_being_set_up) refuse_other_run(folder, *wanted_, *held);
  found_no_run_ = !holds_a_run() || is_being_set_up;
  const auto has = [&](const char* name) { return is_there(folder / name); };
  found_nothing_ =
      found_no_run_ && (wanted_ || is_being_set_up || !(has("model") || has("checkpoints") || has("record")));
  const std::uint64_t launcher = group_.role == Role::launcher ? random_id() : 0;
  job_.check_folder();
  status_.emplace(folder, ProcessStatus{.role = group_.role, .index = group_.member, .launcher = launcher});
  deputy_->keep_fresh(*status_);
  if (alone) {
    status_->supersede_others();
    clear_rendezvous(folder);
  }
  if (!wanted_ || !found_no_run_) return;
  // The first machine's run counts, whichever came first.
  if (!held || (group_.member == 0 && !other_identity(*wanted_, *held).empty())) create_run();
  remember_command(wanted_->options);  // in case the others do not come
}

void Session::remember_command(const Options& options) {
  remember_host_options(job_.folder, {request_.host_options, options, begun_}, earlier_, *disk_);
}

void Session::note_end(Epoch epoch) try {
  begun_ = epoch + 1;
  if (group_.members > 1) remember_command(job_.manifest.options);
} catch (const DiskError&) {  // The results are safe.
}

void Session::create_run() {
  ModelCopyDraft draft(job_.folder, group_.member);
  Manifest manifest = wanted_.value();
  manifest.files = draft.copy_from(request_.model_file.value(), request_.overrides);
  remove_manifests(job_.folder, *disk_);
  draft.install(*disk_);
  write_manifest(job_.folder, manifest, *disk_);
}

void Session::inspect_folder() {
  const Path& folder = job_.folder;
  found_steps_ = stored_steps(*make_system_disk(), folder);
  try {
    found_manifest_ = manifest_text(folder);
    stored_ = read_manifest(folder);
    damage_ = stored_ ? find_damage(model_folder(folder), stored_->files) : folder.string() + " holds no run";
  } catch (const FormatError& error) {
    damage_ = error.what();
  } catch (const ReadFailure& failure) {
    if (group_.members == 1 || !stored_ || failure.is_denied()) give_up_reading(folder, failure.what());
    damage_ = failure.what();  // Other machines have checked copies of the model.
    is_unreadable_ = true;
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
  saved_here_ = std::max(found_steps_.saved, found_steps_.recorded);
  begun_ = found_steps_.epoch;
  if (stored_ && stored_->run != 0) begun_ = std::max(begun_, recall_begun(folder, request_.host_options));
  // A script itself says how its run goes on, and its log may be long.
  if (!request_.is_served() && (!stored_ || stored_->has_changes()))
    course_ = Course::of(folder, stored_, saved_here_, group_.members > 1);
  if (!damage_.empty()) return;
  if (!request_.options.contains("duration")) doubt_ = doubt_about_duration(folder, *stored_);
}

/// Other machines can make up for a lost run.json.
bool Session::holds_a_run() const {
  return has_manifest(job_.folder) || (group_.members > 1 && has_stored_files(job_.folder));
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
    const bool has_same_steps = values(steps) == values(found_steps_);
    if (!found_nothing_) {
      if (!has_same_steps) return;
      earlier_.put_back(*disk_);
      if (lock_->alone()) conversion::take_back(folder);
      if (found_probes_ && lock_->alone()) remove_probes(folder, *found_probes_);
    } else if (std::ranges::all_of(disk->list(folder / "record"), is_probe)) {
      if (!lock_->alone()) return;
      status_->supersede_others();
      status_->remove();
      clear_rendezvous(folder);
      remove_unbegun_run(folder, *disk_);
      if (made_folder_) disk->remove(folder);
    }
  });
} catch (const std::exception& error) {  // which must not hide the refusal
  say(error.what());
}

Settings Session::own_settings() const {
  Options options = changed(stored_ ? stored_->options : Options(), request_.options);
  options.erase("shares");  // they are for the agreed processes, and this folder may be old
  Settings settings = settings_from(options);
  if (group_.role == Role::rank) settings.evict_after.reset();  // a stored one, from a run with --hosts
  return settings;
}

Options Session::unstored_options() const {
  Options options = has_stored_options_ ? Options() : given_options_;
  if (gets_password(request_.named_witness())) options["witness"] = request_.named_witness();
  return options;
}

std::string Session::describe_saved() const try {
  // The run may have ended because the disk hangs, and then so may this look.
  std::packaged_task look([folder = job_.folder] { return saved_step_shown_by(folder); });
  std::future<Step> found = look.get_future();
  std::jthread thread(std::move(look));
  if (found.wait_for(std::chrono::seconds(10)) != std::future_status::ready) {
    thread.detach();
    throw DiskError("the disk does not answer");
  }
  const Step saved = found.get();
  if (saved == 0) return "nothing is saved yet";
  if (!has_model_) return fmt::format("the last saved step is {}", saved);
  return "the last saved is " + name_interval(job_.model, saved);
} catch (const Error& error) {
  return fmt::format("cannot tell what is saved: {}", error.what());
}

std::string Session::command_to_go_on(const Request& request, const Options& options) const {
  return fmt::format("{}{}{}{}", group_.resume_command, words_for(options),
                     words_for(has_recovered_ ? Consent() : request.consent),
                     remark_on_other_machines(request));
}

void Session::tell(const Outcome& outcome, const std::string& further_advice) const {
  say(outcome.message);
  if (outcome.exit_status == exit_finished || outcome.exit_status == exit_bad_input || reference_) return;
  if (lock_->has_lost_folder() || (request_.is_served() && group_.member != 0)) return;
  say(describe_saved());
  if (!further_advice.empty()) say(further_advice);
  if (request_.is_served() && !request_.is_temporary)
    say("the script can go on if you start it again with the same --out, but not after the command below");
  say("to go on: " + command_to_go_on(request_, unstored_options()));
}

}  // namespace spikemux::launch
