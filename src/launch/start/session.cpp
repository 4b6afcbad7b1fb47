#include "launch/start/session.hpp"

#include <fmt/format.h>

#include "launch/folder/finish.hpp"
#include "launch/folder/history_file.hpp"
#include "launch/start/fit.hpp"
#include "launch/start/rendezvous.hpp"
#include "launch/start/terms.hpp"
#include "launch/status/run_status.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "simulator/dynamics/neuron_group.hpp"
#include "spikemux/record.hpp"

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
  lock_.emplace(job_.folder, group_.command, group_.member, [this](bool alone) { enter(alone); });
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
  if (is_there(model_folder(folder)) && !FolderLock::was_used(folder)) {
    throw InputError(fmt::format("{} is in the way of the run's copy of the model; choose another --out",
                                 model_folder(folder).string()));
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
  const Manifest manifest{.revision = origin ? origin->step : 0,
                          .model = *requested_model_,
                          .options = changed(defaults_, request_.options),
                          .files = draft.copy_from(*request_.model_file, request_.overrides),
                          .reference = reference_,
                          .origin = origin};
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

std::optional<Ending> Session::agree(const std::function<std::unique_ptr<Transport>()>& connect) try {
  if (group_.members > 1) return start_with_others(*connect());
  if (!damage_.empty())
    throw InputError(damage_ + "; a run goes on only with the model that it started with");
  adopt(decide(*stored_));
  return {};
} catch (const InputError&) {
  if (new_run_) take_back_new_run();
  throw;
}

/// Removes the manifest of a run that never began, so that the corrected command finds the folder free.
void Session::take_back_new_run() {
  lock_->exclusively([&] {
    const auto stored = readable_manifest(job_.folder);
    if (lock_->alone() && stored && stored->run == 0) remove_manifest(job_.folder);
  });
}

/// The run's ending, if this launcher's folder holds all that the command asks for. Without --duration it
/// cannot know that: the disk may be an old one, and the others may have extended the run.
std::optional<Ending> Session::own_finish() const {
  if (group_.role != Role::launcher || !damage_.empty()) return {};
  if (!disagreement(request_.options, stored_->options).empty()) return {};
  std::optional<Ending> ending = read_ending(job_.folder);
  if (!ending || ending->state != State::finished) return {};
  std::string doubt = find_damage_in_record(job_.folder, group_.member == 0 ? ending->last_step : 0);
  if (doubt.empty() && !request_.options.contains("duration")) {
    doubt = fmt::format(
        "this folder has finished, but the others may have gone further; "
        "--duration {} accepts its end without them",
        stored_->options.at("duration"));
  }
  if (doubt.empty()) return ending;
  say(doubt);
  return {};
}

std::optional<Ending> Session::start_with_others(Transport& transport) {
  Startup startup(transport, job_.folder, first_state(), own_settings(), callbacks(transport.machines()),
                  *status_, std::bind_front(&Session::ranks_of, this));
  try {
    // This machine may have failed just as the others left. If they are resumed too, one of them may need it.
    if (auto ending = startup.hears_from_another(timeout() / 5) ? std::nullopt : own_finish()) {
      say("no other machine answers, and the run in this folder needs none");
      return ending;
    }
    startup.wait_for_terms();
    lock_probe_.reset();
    take_terms(startup);
  } catch (const InputError& error) {
    startup.leave(error.what());
    throw;
  }
  state_ = startup.state();
  status_->publish(State::building);
  return {};
}

MemberState Session::first_state() const {
  const Epoch epoch = newest_epoch(*make_system_disk(), job_.folder);
  const FolderState folder_state{damage_.empty() ? stored_ : std::nullopt,
                                 std::max<std::uint64_t>(calendar_time().count(), epoch + 1), epoch};
  const std::uint64_t run = stored_ ? stored_->run : 0;
  return {read_history(job_.folder, request_.host_options, run).value_or(History::blank(group_.members)), run,
          folder_state.encode()};
}

Agreement::Callbacks Session::callbacks(const Machines& machines) const {
  const auto check = [this, &machines](const RunTerms& terms, bool settled) {
    if (terms.manifest) check_agreement(*terms.manifest, machines.name(machines.of(terms.origin)), settled);
  };
  Agreement::Callbacks callbacks;
  callbacks.store = [this](const MemberState& own) {
    if (own.run != 0) write_history(job_.folder, request_.host_options, own.run, own.history);
  };
  callbacks.draft = [this, check](const auto& states) {
    RunTerms terms = RunTerms::draft(states, group_.members);
    check(terms, false);
    if (terms.manifest) terms.manifest = decide(*terms.manifest);
    terms.origin = group_.member;
    return terms.encode();
  };
  callbacks.check = [check](const Terms& terms) { check(RunTerms::of(terms), true); };
  return callbacks;
}

void Session::take_terms(Startup& startup) {
  const RunTerms terms = RunTerms::of(startup.state().terms.value());
  if (!terms.manifest) {
    startup.leave();
    throw InputError(damage_ + ", and no other machine has an intact copy of the model");
  }
  if (!damage_.empty()) fetch_model(startup, *terms.manifest);
  adopt(*terms.manifest);
  if (group_.role == Role::rank) return startup.wait_until_all_hold(terms.manifest->model);
  job_.launchers = startup.launchers();
}

Manifest Session::decide(Manifest newest) const {
  Options options = changed(newest.options, request_.options);
  if (!request_.options.contains("processes") && settings_from(options).processes < group_.members) {
    options = changed(options, {{"processes", std::to_string(group_.members)}});
  }
  if (common_part(options) != common_part(newest.options)) ++newest.revision;
  newest.options = std::move(options);
  if (newest.run == 0) newest.run = random_id();
  return newest;
}

void Session::check_agreement(const Manifest& theirs, const std::string& whose, bool settled) const {
  const std::string folder = job_.folder.string();
  if (stored_ && stored_->model != theirs.model) {
    throw InputError(fmt::format("this machine and {} have different models or seeds (digests {} and {})",
                                 whose, hex(stored_->model), hex(theirs.model)));
  }
  if (stored_ && stored_->run != 0 && stored_->run != theirs.run) {
    throw InputError(fmt::format("{} holds another run than the folder on {}", folder, whose));
  }
  if (const std::string difference = disagreement(request_.options, theirs.options);
      settled && !difference.empty()) {
    throw InputError(fmt::format("this machine and {} disagree: {}", whose, difference));
  }
}

void Session::fetch_model(Startup& startup, const Manifest& agreed) {
  say(damage_ + "; getting the model and the options from the other machines");
  ModelCopyDraft draft(job_.folder, group_.member);
  Manifest manifest = agreed;
  manifest.files = startup.fetch_model(agreed.model, draft);
  lock_->exclusively([&] {
    const auto shared = readable_manifest(job_.folder);  // another member may have been quicker
    if (shared && find_damage(model_folder(job_.folder), shared->files).empty()) {
      manifest.files = shared->files;
      return;
    }
    draft.install();
    write_manifest(job_.folder, manifest);
  });
  stored_ = manifest;
  startup.hold(manifest);
}

void Session::adopt(Manifest agreed) {
  const Options own = changed(stored_->options, request_.options);
  agreed.options = changed(own, common_part(agreed.options));
  agreed.files = stored_->files;
  if (agreed.origin && stored_->origin) {
    agreed.origin->folder = request_.origin ? absolute(*request_.origin) : stored_->origin->folder;
  }
  job_.manifest = agreed;
  job_.settings = settings_from(agreed.options);
  if (requested_model_ != agreed.model) requested_projections_.clear();
  job_.model = load_model_copy(job_.folder, agreed, std::exchange(requested_projections_, {}));
  check_memory(job_.model, model_folder(job_.folder) / "model.toml", job_.settings, group_);
  job_.largest_share = largest_share(job_.model, job_.settings, group_);
  const StoredSteps stored = stored_steps(*make_system_disk(), job_.folder);
  const Step saved = std::max({stored.saved, stored.recorded, agreed.origin.value_or(Origin()).step});
  if (saved > job_.model.last_step) {
    throw InputError(fmt::format("--duration {} is less than the {:.10g} ms that are already saved",
                                 agreed.options.at("duration"), saved * job_.model.step_ms));
  }
  lock_->exclusively([&] {
    remove_report(job_.folder);  // first, lest it be taken for that of a longer run
    write_manifest(job_.folder, agreed);
    remember_host_options(job_.folder, request_.host_options);
  });
}

std::vector<Rank> Session::ranks_of(const MachineSet& members) const {
  if (group_.role == Role::rank) return members;
  if (!stored_) return {};
  const Rank processes = own_settings().processes;
  const Machines machines =
      Machines::in_blocks(std::vector<std::string>(group_.members), std::max(processes, group_.members));
  std::vector<Rank> ranks;
  for (const Rank member : members) {
    ranks.insert(ranks.end(), machines.ranks_on(member).begin(), machines.ranks_on(member).end());
  }
  return ranks;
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
  say(describe_saved());
  say("to go on: " + group_.resume_command);
}

}  // namespace spikemux::launch
