// Preloaded by power.py. Each sync names its file on stdout, and waits for a byte on stdin in place of the disk.
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

int fsync(int fd) {
    struct stat file;
    char go;
    if (fstat(fd, &file)) return -1;
    pthread_mutex_lock(&turn);
    dprintf(1, "[\"sync\", %llu, %llu]\n", (unsigned long long)file.st_dev, (unsigned long long)file.st_ino);
    int answered = read(0, &go, 1) == 1;
    pthread_mutex_unlock(&turn);
    return answered ? 0 : -1;
}

int fdatasync(int fd) { return fsync(fd); }
