#include "launch/crew/served_run.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "launch/folder/files/manifest.hpp"
#include "launch/status/console.hpp"
#include "launch/system/child_process.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::launch {
namespace {

constexpr int most_restarts = 3;
/// A run that has finished ends on all machines within so long.
constexpr Duration time_to_end = std::chrono::seconds(1);
constexpr off_t most_last_bytes = 2000;

}  // namespace

ServedRun::ServedRun(const Request& request, const CrewOptions& options, const MachineList& list,
                     const CrewOrder& order)
    : options_(options),
      folder_(request.folder / order.folder),
      is_folder_new_(!make_system_disk()->is_folder(folder_)),
      timeout_(settings_from(request.options).timeout),
      messages_(checked(memfd_create("messages", MFD_CLOEXEC), "keep a launcher's messages")) {
  if (order.keeps_runs != options.keeps_runs) throw InputError("give --out on all machines, or on none");
  if (const auto held = readable_manifest(folder_); held && held->run != 0 && held->run != order.run)
    throw InputError(folder_.string() + " already holds a run; choose another --out");
  const HostOptions& own = request.host_options;
  Options given = own_part(request.options);
  given["hosts"] = list.on_next_ports().only(order.machines).text();
  given["host-index"] = std::to_string(std::ranges::find(order.machines, own.index) - order.machines.begin());
  given["secret-file"] = own.secret_file;
  given["script-run"] = std::to_string(order.run);
  words_ = {std::filesystem::read_symlink("/proc/self/exe"), "resume", folder_};
  for (const auto& [name, value] : given) words_.insert(words_.end(), {"--" + name, value});
  if (!options.keeps_runs) words_.emplace_back("--temporary");
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // to wait for the ranks of a killed launcher
  std::signal(SIGCHLD, SIG_DFL);
  start();
}

void ServedRun::start() {
  std::vector<char*> words(words_.size() + 1);
  std::ranges::transform(words_, words.begin(), [](std::string& word) { return word.data(); });
  launcher_ = fork_child([&] {
    if (!options_.shows_progress) dup2(messages_.get(), STDERR_FILENO);
    execv(words[0], words.data());
  });
}

void ServedRun::signal(int number) {
  was_signalled_ = true;
  if (launcher_ != 0) kill(launcher_, number);
}

void ServedRun::stop(bool at_once) { signal(at_once ? SIGKILL : SIGTERM); }

void ServedRun::dismiss(Duration now, bool may_save) {
  if (!dismissed_) dismissed_ = now;
  const Duration waited = now - *dismissed_;
  if (!may_save || waited > timeout_) return signal(SIGKILL);
  if (!was_signalled_ && (waited > time_to_end || !has_manifest(folder_))) signal(SIGTERM);
}

std::optional<Outcome> ServedRun::outcome() {
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) >= 0;) {
    if (pid == 0) return {};
    if (pid == launcher_) on_end_of_launcher(status);
  }
  if (!options_.keeps_runs || (is_folder_new_ && !has_manifest(folder_) && dismissed_)) {
    std::error_code ignored;
    remove_all(folder_, ignored);
  }
  if (exit_status_ == exit_evicted) return Outcome{exit_status_, State::failed, "it was evicted"};
  const std::string words = last_words();
  if (exit_status_ != exit_finished && !was_signalled_ && !words.empty()) mention(words);
  return Outcome{exit_status_, State::failed, words.empty() ? "its launcher has ended" : words};
}

void ServedRun::on_end_of_launcher(int status) {
  launcher_ = 0;
  if (WIFEXITED(status)) {
    exit_status_ = WEXITSTATUS(status);
  } else if (!was_signalled_ && !dismissed_ && restarts_++ < most_restarts) {
    start();
  }
}

std::string ServedRun::last_words() const {
  const off_t size = lseek(messages_.get(), 0, SEEK_END), first = std::max<off_t>(size - most_last_bytes, 0);
  std::string text(size - first, '\0');
  text.resize(std::max<ssize_t>(pread(messages_.get(), text.data(), text.size(), first), 0));
  if (text.ends_with('\n')) text.pop_back();
  const std::string_view prefix = "spikemux: ";
  const std::size_t last = text.rfind(prefix);
  return last == std::string::npos ? text : text.substr(last + prefix.size());
}

}  // namespace spikemux::launch
