#include "cli/printing.hpp"

#include <unistd.h>

#include <new>

#include "simulator/output/destination.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::cli {
namespace {

/// Otherwise, the file may be a log whose failures are not the command's.
bool has_answered = false;

ssize_t write_answer(void* /*cookie*/, const char* text, std::size_t size) {
  has_answered = true;
  return sim::write_whole(STDOUT_FILENO, {text, size}) ? static_cast<ssize_t>(size) : 0;
}

std::FILE* open_answers() {
  std::FILE* stream = fopencookie(nullptr, "w", {nullptr, write_answer, nullptr, nullptr});
  if (stream == nullptr) throw std::bad_alloc();
  if (isatty(STDOUT_FILENO) == 1) setlinebuf(stream);
  return stream;
}

}  // namespace

std::FILE* answers() {
  static std::FILE* const stream = open_answers();
  return stream;
}

void finish_answers() {
  if (std::fflush(answers()) != 0 || (has_answered && !sim::is_stored(STDOUT_FILENO)))
    throw Error("cannot write to standard output: " + errno_text());
}

}  // namespace spikemux::cli
